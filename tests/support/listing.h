#pragma once

#include <string>

#include "language/program.h"

namespace ringcheck {

// All of a program as text, to compare two or to debug one.
std::string dump(const Program& program);

}  // namespace ringcheck

// What the fabric model takes for granted, as far as a variant can feel it. Thread-safe.
#pragma once

#include <string>
#include <vector>

#include "language/program.h"

namespace ringcheck {

// Phrases for the line `Assumes`. Each is true of every run of `program`.
std::vector<std::string> model_limits(const Program& program);

}  // namespace ringcheck

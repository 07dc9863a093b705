// Which ends can go into error.
#pragma once

#include <vector>

#include "language/program.h"
#include "merge/usage.h"

namespace ringcheck {

std::vector<bool> find_failing_ends(const Program& program, const Usage& usage);  // By end.

}  // namespace ringcheck

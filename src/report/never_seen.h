// What random runs that met no violation did not try. Thread-safe.
#pragma once

#include <string>
#include <vector>

#include "language/program.h"

namespace ringcheck {

// Phrases, such as "a wrap of sent". `reached` has a flag for each of Program::points.
std::vector<std::string> never_seen(const Program& program, const std::vector<bool>& reached);

}  // namespace ringcheck

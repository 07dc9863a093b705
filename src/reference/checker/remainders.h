// Finds the remainders that a variant wraps, by seeded runs of literal steps. Thread-safe.
#pragma once

#include <cstdint>
#include <set>

#include "language/program.h"

namespace ringcheck {

// The indices in Points::remainders of those that one of a few random runs saw wrap. The others may wrap in
// rarer runs.
std::set<uint32_t> wrapping_remainders(const Program& program);

}  // namespace ringcheck

#pragma once

#include <cstdint>

#include "language/program.h"

namespace ringcheck {

Variant random_races(uint64_t seed);
// A fresh connection may pass the words that the reader has taken early from the old one.
Variant random_reconnections(uint64_t seed);

// Smaller ones, in which a crash, a timer, a key, a `settle` or an add under a store limits the marks.
Variant random_marked_edges(uint64_t seed);

}  // namespace ringcheck

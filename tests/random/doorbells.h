#pragma once

#include <cstdint>

#include "language/program.h"

namespace ringcheck {

// A variant in which a sender hears of a receive in some way, and counts on it. The news goes by either of
// two adapters, and by posts, flags, polls and closes.
Variant random_doorbells(uint64_t seed);

}  // namespace ringcheck

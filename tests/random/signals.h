#pragma once

#include <cstdint>

#include "language/program.h"

namespace ringcheck {

// A variant whose threads arm queues and wait for their events, or, for one seed in three, run ordered
// timers.
Variant random_signals(uint64_t seed);

}  // namespace ringcheck

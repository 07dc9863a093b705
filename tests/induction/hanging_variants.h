// Random variants whose only likely violation is a hang, and of which induction proves many of the safe ones.
// The same seed always gives the same variant.
#pragma once

#include "language/program.h"

namespace ringcheck::induction {

// A ring with credits, put together from several ways to signal, wait, wake and fail. It may have a slip that
// shows only at a full ring, at the last message, after a wrap or after a fault. MESSAGES can be `any`.
Variant ring_that_may_hang(uint64_t seed);

// Two or three threads that loop over counters, flags and requests. Few can deadlock, so the ranking of
// cycles decides most.
Variant loops_that_may_hang(uint64_t seed);

}  // namespace ringcheck::induction

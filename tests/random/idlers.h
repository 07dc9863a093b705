#pragma once

#include <cstdint>

#include "language/program.h"

namespace ringcheck {

Variant random_idlers(uint64_t seed);
// Each is stuck, beside a heartbeat whose steps a proof joins or defers.
Variant random_heartbeats(uint64_t seed);
// Both sides wait for what is in flight on one queue pair, and each may or may not heed its time-out.
Variant random_standoffs(uint64_t seed);

}  // namespace ringcheck

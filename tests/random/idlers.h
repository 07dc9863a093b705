#pragma once

#include <cstdint>

#include "language/program.h"

namespace ringcheck {

Variant random_idlers(uint64_t seed);
// Each is stuck, beside a heartbeat whose steps a proof joins or defers.
Variant random_heartbeats(uint64_t seed);
// Both sides wait for what is in flight on one queue pair, and each may or may not heed its time-out.
Variant random_standoffs(uint64_t seed);
// The sender is some steps from finding its time-out, or only seems to be.
Variant random_watchers(uint64_t seed);
// Adapters read words of device memory that have yet to drain, while a thread waits for one.
Variant random_read_backs(uint64_t seed);
// An error cuts off several reads and flushes, and the requester looks at what came of each.
Variant random_cut_samples(uint64_t seed);

}  // namespace ringcheck

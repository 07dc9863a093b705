#pragma once

#include <cstdint>

#include "language/program.h"

namespace ringcheck {

Variant random_idlers(uint64_t seed);
// Each is stuck, beside a heartbeat whose steps a proof joins or defers.
Variant random_heartbeats(uint64_t seed);

}  // namespace ringcheck

#pragma once

#include <cstdint>

#include "language/program.h"

namespace ringcheck {

// A variant with events that a step could pull, but only some of which it must: beside a `revoke`, beside a
// queue pair that is explicit, and before a load whose thread keeps little of what it gave.
Variant random_bystanders(uint64_t seed);
// Likewise, with words that are credits, or all but are.
Variant random_credits(uint64_t seed);

}  // namespace ringcheck

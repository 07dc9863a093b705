#pragma once

#include <cstdint>

#include "language/program.h"

namespace ringcheck {

// A variant that posts a few requests, meets an error, and then looks at their completions and their words.
Variant random_failure(uint64_t seed);
// Likewise, where a dead adapter still serves, a result follows a time-out, or a read outlives its request.
Variant random_late_run(uint64_t seed);

// A read is sent again and its copy meets a `revoke`, or a dead adapter ignores a `close`.
Variant random_unheeded_run(uint64_t seed);

}  // namespace ringcheck

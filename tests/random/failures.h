#pragma once

#include <cstdint>

#include "language/program.h"

namespace ringcheck {

// A variant that posts a few requests, meets an error, and then looks at their completions and their words.
Variant random_failure(uint64_t seed);

}  // namespace ringcheck

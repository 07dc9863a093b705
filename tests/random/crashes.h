#pragma once

#include <cstdint>

#include "language/program.h"

namespace ringcheck {

// A variant whose hosts crash, with persistent words, flushes of both types and `recover` blocks.
Variant random_crashes(uint64_t seed);

}  // namespace ringcheck

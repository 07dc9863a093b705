#pragma once

#include <cstdint>

#include "language/program.h"

namespace ringcheck {

// A variant in which copies and old answers can outlive a reset, and are followed.
Variant random_strays(uint64_t seed);

}  // namespace ringcheck

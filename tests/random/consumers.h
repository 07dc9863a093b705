// Random variants aimed at due deliveries.
#pragma once

#include <cstdint>

#include "language/program.h"

namespace ringcheck {

Variant random_consumers(uint64_t seed);

}  // namespace ringcheck

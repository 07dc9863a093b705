// Random variants aimed at gated commits, and at the commits ahead of a buffered post.
#pragma once

#include <cstdint>

#include "language/program.h"

namespace ringcheck {

Variant random_gates(uint64_t seed);

}  // namespace ringcheck

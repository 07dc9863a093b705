#pragma once

#include <cstdint>

#include "language/program.h"

namespace ringcheck {

Variant random_idlers(uint64_t seed);

}  // namespace ringcheck

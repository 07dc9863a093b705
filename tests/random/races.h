#pragma once

#include <cstdint>

#include "language/program.h"

namespace ringcheck {

Variant random_races(uint64_t seed);

}  // namespace ringcheck

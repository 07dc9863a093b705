// How far a search got.
#pragma once

#include <cstdint>

namespace ringcheck {

struct Reach {
  uint64_t states = 0;
  uint32_t depth = 0;
};

}  // namespace ringcheck

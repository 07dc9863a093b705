// Divides a packed state among the things that a user can name. Two states are the same exactly if all their
// holders hold the same. Immutable once built.
#pragma once

#include <string>
#include <vector>

#include "compiler/layout/layout.h"

namespace ringcheck::compiler {

struct Holder {
  struct Bits {
    uint32_t word = 0;
    uint64_t mask = 0;
  };
  // Scalars share columns, so a variable has its column only at the positions where it is live.
  struct Scalar {
    const Column* position = nullptr;
    const Column* column = nullptr;
    std::vector<bool> live;
  };

  // A hash of what it holds.
  uint64_t value(const uint64_t* state) const;

  std::string kind;
  std::string name;
  std::vector<Bits> bits;
  std::vector<Scalar> scalars;
  std::vector<std::string> lines;  // As in StateSource.
};

// They point into `layout`. What takes no bits is left out.
std::vector<Holder> holders_of(const Plan& plan, const Layout& layout);

}  // namespace ringcheck::compiler

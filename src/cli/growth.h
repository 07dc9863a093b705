// The variants of a ladder. Errors are InputError. Thread-safe.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "language/sweep.h"

namespace ringcheck::cli {

struct Growth {
  std::string parameter;
  uint64_t from = 0;
  uint64_t to = 0;

  // Both ends, and between them each size up to 8, and then 12, 16, 24, 32 and so on.
  std::vector<uint64_t> sizes() const;
  // Adds the parameter, and works out the values that name it, such as "2*SLOTS+1".
  Defines defines_at(uint64_t size, Defines defines) const;
};

// Reads "SLOTS=1..512".
std::optional<Growth> parse_growth(const std::string& text);

}  // namespace ringcheck::cli

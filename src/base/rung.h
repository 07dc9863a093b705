// A job's place on a ladder: one variant at ever larger sizes, each searched once the one below is safe.
#pragma once

#include <cstdint>
#include <string>

namespace ringcheck {

inline constexpr uint64_t kLargestRung = 1'000'000'000;

struct Rung {
  std::string ladder;  // What its rungs share, and no other job of their user has. Empty for a job on none.
  std::string parameter;
  uint64_t size = 0;
  uint64_t asked = 0;  // The size of the top rung.

  explicit operator bool() const { return !ladder.empty(); }
};

}  // namespace ringcheck

// The inner loop of hashing: four NH sums of a state (Black and others, "UMAC", 1999).
//
// An NH sum adds, for each word, the product (low half + key)(high half + key'), with 32-bit factors. Over
// the choice of keys, two states have the same sum with probability at most 2^-32, however alike they are.
// Every implementation gives the same sums.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

namespace ringcheck::shard {

using WordSums = std::array<uint64_t, 4>;

// Enough to tell that a state has changed, and cheaper than its fingerprint.
inline uint64_t digest_of(const WordSums& sums) { return sums[0] + sums[1]; }

// For eight words of the state. Zero past its end.
struct alignas(64) SumKeys {
  using Row = std::array<uint64_t, 8>;

  std::array<Row, 4> rows{};
};

std::vector<SumKeys> make_sum_keys(size_t words);

struct Summer {
  std::string_view name;
  // Fills `out` from as many states of `words` words, which start `stride` words apart.
  void (*sum)(const SumKeys* keys, const uint64_t* states, size_t words, size_t stride,
              std::span<WordSums> out);
};

// Those that this processor can run, the fastest first. Thread-safe.
std::span<const Summer> usable_summers();

}  // namespace ringcheck::shard

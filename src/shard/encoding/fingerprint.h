// A state's 96-bit fingerprint, its partition and its progress.
//
// The fingerprint is two 48-bit halves, each mixed down from two of the sums in word_sums.h. Only integer
// arithmetic is used, so every machine gives the same one.
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "compiler/model.h"
#include "shard/encoding/word_sums.h"
#include "shard/layout.h"
#include "shard/tally.h"

namespace ringcheck::shard {

using Wide = unsigned __int128;

// Capped at the type's maximum, which keeps it true that no step lowers it.
using Progress = uint32_t;

// A tally's digest covers progress too, since a fingerprint filed under the wrong one would never be found.
inline uint64_t digest_at(Progress progress, uint64_t digest) {
  return digest * (2 * uint64_t{progress} + 1);
}

struct Fingerprint {
  uint64_t high;  // Its top bits also choose the bucket.
  uint32_t low;

  uint64_t digest() const { return high + low * 0xd6e8feb86659fd93; }
  Tally tally(Progress progress) const { return {1, digest_at(progress, digest())}; }
  bool operator==(const Fingerprint&) const = default;
};

inline Progress capped_progress(uint64_t progress) {
  return static_cast<Progress>(std::min<uint64_t>(progress, UINT32_MAX));
}

// Immutable.
class Fingerprinter {
 public:
  // The layout must be valid.
  Fingerprinter(size_t state_words, std::span<const BitField> progress_fields,
                const PartitionLayout& layout = {});

  // Of out.size() states, which start `stride` words apart.
  void sum(const uint64_t* states, size_t stride, std::span<WordSums> out) const {
    summer_.sum(keys_.data(), states, words_, stride, out);
  }

  WordSums sums_of(const uint64_t* state) const {
    WordSums sums;
    sum(state, 0, {&sums, 1});
    return sums;
  }

  static Fingerprint fingerprint(const WordSums& sums) {
    const uint64_t x = mix_to_48_bits(sums[0], sums[1]);
    const uint64_t y = mix_to_48_bits(sums[2], sums[3]);
    return {x << 16 | y >> 32, static_cast<uint32_t>(y)};
  }
  Fingerprint fingerprint(const uint64_t* state) const { return fingerprint(sums_of(state)); }

  // It mixes both words, so within one partition each is still spread evenly.
  uint32_t partition(Fingerprint fingerprint) const {
    return static_cast<uint32_t>(((fingerprint.digest() >> 32) * partitions_) >> 32);
  }

  Progress progress(const uint64_t* state) const {
    uint64_t sum = 0;
    for (const Field& field : fields_) sum += capped_progress(state[field.word] >> field.shift & field.mask);
    return capped_progress(sum);
  }

  Tally tally(const uint64_t* state) const { return fingerprint(state).tally(progress(state)); }
  // Of states that lie one after another.
  Tally tally(std::span<const uint64_t> states) const;

 private:
  struct Field {
    uint32_t word;
    uint32_t shift;
    uint64_t mask;
  };

  static uint64_t mix_to_48_bits(uint64_t high, uint64_t low) {
    const uint64_t word = (high ^ (high >> 32)) * 0xbf58476d1ce4e5b9 + low;
    const Wide product = Wide{word ^ (word >> 29)} * 0x94d049bb133111eb;
    return (static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64)) >> 16;
  }

  size_t words_;
  uint64_t partitions_;
  Summer summer_ = usable_summers().front();
  std::vector<SumKeys> keys_;
  std::vector<Field> fields_;
};

}  // namespace ringcheck::shard

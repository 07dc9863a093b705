// A state's 96-bit fingerprint, and its progress.
//
// The fingerprint is two 48-bit hashes with independent keys. Each is NH (Black and others, "UMAC", 1999):
// the sum of the 128-bit products (a + key)(b + key') over pairs of words. Over the choice of keys, any two
// states have the same sum with probability at most 2^-64, however alike they are. The sum is then mixed down
// to 48 bits. Only integer arithmetic is used, so every machine gives the same fingerprint.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "compiler/model.h"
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
  Fingerprinter(size_t state_words, std::span<const BitField> progress_fields);

  [[gnu::always_inline]] Fingerprint fingerprint(const uint64_t* state) const {
    Wide first = 0;
    Wide second = 0;
    const uint64_t* key = keys_.data();
    const auto add_pair = [&](uint64_t a, uint64_t b) {
      first += Wide{a + key[0]} * (b + key[1]);
      second += Wide{a + key[2]} * (b + key[3]);
      key += 4;
    };
    for (const uint64_t* end = state + words_ / 2 * 2; state != end; state += 2) add_pair(state[0], state[1]);
    if (words_ % 2 != 0) add_pair(state[0], 0);
    const uint64_t x = mix_to_48_bits(first);
    const uint64_t y = mix_to_48_bits(second);
    return {x << 16 | y >> 32, static_cast<uint32_t>(y)};
  }

  Progress progress(const uint64_t* state) const {
    uint64_t sum = 0;
    for (const Field& field : fields_) sum += capped_progress(state[field.word] >> field.shift & field.mask);
    return capped_progress(sum);
  }

  Tally tally(const uint64_t* state) const { return fingerprint(state).tally(progress(state)); }

 private:
  struct Field {
    uint32_t word;
    uint32_t shift;
    uint64_t mask;
  };

  static uint64_t mix_to_48_bits(Wide sum) {
    const auto low = static_cast<uint64_t>(sum);
    const auto high = static_cast<uint64_t>(sum >> 64);
    const uint64_t word = (high ^ (high >> 32)) * 0xbf58476d1ce4e5b9 + low;
    const Wide product = Wide{word ^ (word >> 29)} * 0x94d049bb133111eb;
    return (static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64)) >> 16;
  }

  size_t words_;
  std::vector<uint64_t> keys_;
  std::vector<Field> fields_;
};

}  // namespace ringcheck::shard

// A small cache of the states met lately in the open level.
//
// Most repeats of a state come soon after it, from the other side of a diamond. Finding one here saves a trip
// to memory. Missing a repeat costs only time.
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/error.h"
#include "shard/encoding/fingerprint.h"

namespace ringcheck::shard {

// One thread at a time.
class RecentStates {
 public:
  // Forgets everything, and makes room for a level of about so many states.
  void start_level(size_t states, size_t most_entries = kMostEntries) {
    ensure(++level_ != 0, "too many levels");
    const size_t size = std::bit_ceil(std::min(4 * states, most_entries));
    if (size > entries_.size()) entries_.assign(size, {});
    index_mask_ = entries_.size() - 1;
  }

  void add(Fingerprint fingerprint) {
    entries_[fingerprint.low & index_mask_] = {fingerprint.high, tag_of(fingerprint)};
  }

  [[gnu::always_inline]] void prefetch(Fingerprint fingerprint) const {
    __builtin_prefetch(&entry(fingerprint));
  }

  bool holds(Fingerprint fingerprint) const {
    const Entry& here = entry(fingerprint);
    return ((here.high ^ fingerprint.high) | (here.tag ^ tag_of(fingerprint))) == 0;
  }

 private:
  static constexpr size_t kMostEntries = 16384;

  struct alignas(16) Entry {
    uint64_t high = 0;
    uint64_t tag = 0;
  };

  const Entry& entry(Fingerprint fingerprint) const { return entries_[fingerprint.low & index_mask_]; }
  uint64_t tag_of(Fingerprint fingerprint) const { return uint64_t{level_} << 32 | fingerprint.low; }

  std::vector<Entry> entries_{1};
  size_t index_mask_ = 0;
  uint32_t level_ = 1;
};

}  // namespace ringcheck::shard

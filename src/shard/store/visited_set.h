// One partition's visited states, as tables for each value of progress.
//
// No step lowers progress, so once the whole frontier has passed a value, its tables can never be probed
// again. retire() frees them, and keeps only their tally.
//
// The states of one progress are ordered by a key: the fingerprint's high word times an odd salt. The salt
// comes from the first fingerprint, so fingerprints that were written out in one set's order look random to
// the set that takes them in, and do not pile up at one end of a growing table.
#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>

#include "shard/encoding/fingerprint.h"
#include "shard/shard.h"
#include "shard/store/arena.h"
#include "shard/store/slice.h"

namespace ringcheck::shard {

// One thread at a time. The arena must outlive it.
class VisitedSet {
 public:
  using Visit = std::function<void(Progress, std::span<const Fingerprint>)>;

  explicit VisitedSet(Arena& arena) : arena_(arena) {}
  ~VisitedSet();
  VisitedSet(const VisitedSet&) = delete;
  VisitedSet& operator=(const VisitedSet&) = delete;

  // Of what slice_for() and a probe will read. It reads a line itself, but takes no branch on that.
  [[gnu::always_inline]] void prefetch(Progress progress) const {
    const Entry* entry = recent_[progress % recent_.size()];  // It may be null, so its address is added to.
    __builtin_prefetch(entry);
    __builtin_prefetch(std::bit_cast<const void*>(std::bit_cast<uintptr_t>(entry) + kCacheLineBytes));
  }

  // Null if a new one is needed and there is no memory. It lasts until it is retired or split.
  Slice* slice_for(Progress progress, Fingerprint fingerprint) {
    Entry* entry = recent_[progress % recent_.size()];
    Slice* slice =
        entry != nullptr && entry->first == progress ? &entry->second : find_or_add(progress, fingerprint);
    if (slice == nullptr) return nullptr;
    for (uint64_t key = slice->table.key(fingerprint); slice->halves[0]; key <<= 1)
      slice = slice->halves[key >> 63].get();
    return slice;
  }

  // There must be a slice for it.
  uint64_t key(Progress progress, Fingerprint fingerprint) const {
    return roots_.at(progress).table.key(fingerprint);
  }

  // Of those that have not been split.
  void for_each_slice(const std::function<void(Slice&)>& visit);

  void retire(Progress below);
  void add_retired(const Tally& tally) { retired_ += tally; }

  // Visits about a megabyte of fingerprints from `at` on, and moves it past them. True if more remain. Tables
  // may grow, split and spill between two calls.
  // What is on disk counts as saved, and not as late.
  bool visit_piece(Shard::Cursor& at, const Visit& visit, Marks skipped = 0) const;
  // These two are as in Table.
  void begin_saving();
  void end_saving(bool saved);
  bool saving() const { return new_marks_ != 0; }
  // Nothing if some are on disk, where they have no marks.
  std::optional<uint64_t> unsaved() const;

  Tally live() const;
  const Tally& retired() const { return retired_; }
  uint64_t bytes() const;        // As it would be with nothing on disk.
  uint64_t fixed_bytes() const;  // What its tables would take if they were empty.

 private:
  using Entry = std::pair<const Progress, Slice>;

  Slice* find_or_add(Progress progress, Fingerprint first);

  std::array<Entry*, 32> recent_{};
  std::map<Progress, Slice> roots_;
  Tally retired_;
  Marks new_marks_ = 0;
  Arena& arena_;
};

}  // namespace ringcheck::shard

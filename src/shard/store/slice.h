// The visited states of one partition and progress whose keys start with the same bits.
//
// The newer ones are in a table and the older ones, once memory has been short, in a run on disk. None is in
// both. A slice that grows too large is split by the key's next bit, which bounds the time of everything that
// is done to a whole one.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "shard/store/sorted_run.h"
#include "shard/store/table.h"

namespace ringcheck::shard {

// What a fingerprint takes in a table that is nearly full.
inline constexpr size_t kTightBytesPerFingerprint = 16;
// So many are read from a slice at one time.
inline constexpr size_t kPieceFingerprints = 64 << 10;

// One thread at a time.
struct Slice {
  Slice(Arena& arena, uint64_t multiplier, Marks new_marks) : table(arena, multiplier, new_marks) {}

  size_t size() const { return table.size() + (run ? run->size() : 0); }
  // As it would be with nothing on disk.
  size_t bytes() const { return table.bytes() + (run ? run->size() * kTightBytesPerFingerprint : 0); }
  Tally tally(Progress progress) const {
    return table.tally(progress) + (run ? run->tally(progress) : Tally{});
  }

  // False if it was not there.
  bool erase(Fingerprint fingerprint) { return table.erase(fingerprint) || (run && run->erase(fingerprint)); }

  // Appends those with keys from `first` to `last`.
  void collect(uint64_t first, uint64_t last, std::vector<Fingerprint>& out) const;

  // These are false, and change nothing, if there is no room in memory or on disk.

  // Only with no run.
  bool split(Arena& arena);
  // Merges the table into the run, and splits if the two would make too large a table.
  bool spill(Arena& arena, PageFile& file);

  std::array<std::unique_ptr<Slice>, 2> halves;  // Once it has been split. It is then empty itself.
  std::unique_ptr<SortedRun> run;
  uint64_t heat = 0;  // Recent probes.
  Table table;
};

}  // namespace ringcheck::shard

// The memory and the scratch disk of one member. Not thread-safe.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <new>
#include <optional>
#include <string>
#include <vector>

#include "shard/candidates.h"
#include "shard/shard.h"

namespace ringcheck::cells {

// It must outlive all that is kept in it.
struct Store {
  Store(const ShardOptions& options, size_t state_words)
      : arena(options.memory_budget_bytes, kCellsPerLargeTable * options.table_bytes),
        file(options.scratch, true),
        words(state_words) {}

  // A cell is split before its table is, unless it is pinned.
  static constexpr size_t kCellsPerLargeTable = 4;

  shard::Arena arena;
  shard::PageFile file;
  const size_t words;
  // Set by Room. Whatever takes much memory in one call of work() calls it between two runs of records.
  std::function<void()> keep_up = [] {};
  // Piles compress no more pages until Room has looked at the disk again.
  bool is_disk_full = !file.exists();

  uint64_t serials = 0;  // The last that a pile took.

  // Buffers that all piles share: a run, and the page that was last read from disk.
  std::string run;
  std::string page;
  std::optional<uint64_t> page_checksum;
};

inline void add_state(shard::LevelStates& states, const shard::Probe& probe) {
  while (!states.add(probe.record, probe.fingerprint, probe.progress)) [[unlikely]] {
    if (states.spill(UINT64_MAX, 0) == 0) throw std::bad_alloc();
  }
}

}  // namespace ringcheck::cells

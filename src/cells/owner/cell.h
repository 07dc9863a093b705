// The states of one leaf of the tree. A cell keeps each of them whole, beside its table, so that it can be
// split or given away. Not thread-safe.
#pragma once

#include <cstdint>
#include <span>
#include <utility>

#include "base/failed_check.h"
#include "cells/owner/store.h"
#include "cells/tree/tree.h"

namespace ringcheck::cells {

// Its number is its leaf. New states go to `found`, and are read from `frontier`.
struct Cell : shard::Partition {
  Cell(Node leaf, Region region, Store& store)
      : Partition(leaf, store.arena, store.file, store.words),
        region(std::move(region)),
        done(store.arena, store.file, store.words) {}

  uint64_t unread() const { return frontier.tally().count - expanded; }
  uint64_t backlog() const { return unread() + found.tally().count; }

  // Removes some states that wait. There must be one.
  std::span<uint64_t> read(std::span<uint64_t> room, size_t words) {
    if (unread() == 0) {
      frontier.take(found);
      expanded = 0;
      reader.open(frontier);
    }
    const std::span<uint64_t> records = reader.read(room);
    check_own_work(!records.empty() && records.size() / words <= unread(), shard::kChangedState);
    expanded += records.size() / words;
    return records;
  }

  // Once all that was read has been passed on. `tally` is that of the last part.
  void end_reading(const Tally& tally) {
    passed += tally;
    if (unread() > 0) return;
    check_own_work(std::exchange(passed, {}) == frontier.tally(), shard::kChangedState);
    frontier.clear();
    expanded = 0;
  }

  const Region region;
  shard::LevelStates done;
  shard::LevelReader reader;
  Tally passed;  // Of `frontier`.
  uint64_t states = 0;
  uint64_t states_at_birth = 0;
  bool is_queued = false;
};

}  // namespace ringcheck::cells

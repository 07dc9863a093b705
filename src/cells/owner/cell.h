// The states of one leaf of the tree. A cell keeps each of them whole, beside its table, so that it can be
// split or given away. Not thread-safe.
#pragma once

#include <cstdint>
#include <span>
#include <utility>

#include "base/failed_check.h"
#include "cells/owner/pile.h"
#include "cells/tree/tree.h"

namespace ringcheck::cells {

// Its number is its leaf. New states go to `found`, are read from `frontier`, and end in `done`.
struct Cell : shard::Partition {
  Cell(Node leaf, Region region, uint32_t band, Store& store)
      : Partition(leaf, store.arena, store.file, store.words),
        region(std::move(region)),
        band(band),
        done(store) {}

  uint64_t unread() const { return frontier.tally().count - expanded; }
  uint64_t backlog() const { return unread() + found.tally().count; }
  Tally tally() const { return visited.live() + visited.retired(); }

  // Removes some states that wait. There must be one.
  std::span<uint64_t> read(std::span<uint64_t> room, size_t words) {
    if (unread() == 0) {
      frontier.take(found);
      reader.open(frontier);
    }
    const std::span<uint64_t> records = reader.read(room);
    check_own_work(!records.empty() && records.size() / words <= unread(), shard::kChangedState);
    expanded += records.size() / words;
    if (is_pinned) frontier.release_read(reader);
    return records;
  }

  // Once what was read has been expanded, with its tally.
  void end_reading(const Tally& tally) {
    passed += tally;
    if (unread() > 0) return;
    check_own_work(passed == frontier.tally(), shard::kChangedState);
    if (!is_pinned) done.take(frontier);
    forget_frontier();
  }

  void forget_frontier() {
    frontier.clear();
    reader = {};
    expanded = 0;
    passed = {};
  }

  void pin() {
    done.clear();
    is_pinned = true;
  }

  // Frees all but the tally.
  void retire() {
    visited.retire(UINT32_MAX);
    pin();
    is_retired = true;
  }

  const Region region;
  const uint32_t band;
  Pile done;
  shard::LevelReader reader;
  Tally passed;  // Of `frontier`.
  uint64_t states = 0;
  uint64_t states_at_birth = 0;
  uint64_t last_turn = 0;  // Higher if it was expanded later.
  bool is_queued = false;
  bool is_pinned = false;    // It keeps no `done`, so it can be neither split nor given away.
  bool was_audited = false;  // The last statement counted it.
  bool is_retired = false;   // An audit has shown that it had every reachable state of its region.
};

}  // namespace ringcheck::cells

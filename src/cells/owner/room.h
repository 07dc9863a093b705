// Decides what a member gives up when its memory is short, from the cheapest to the dearest:
//
//   1. The logs of its cells, its copies and its debts go to disk. They are seldom read.
//   2. The states that wait go there, and then the coldest tables, as by levels.
//   3. With the disk full too, the scratch files give back their free pages, and then the images go.
//   4. The coldest cells drop their logs. They are then pinned to this member.
//   5. It drops its copies, so that a loss sends the group back.
//
// None of that can hide a state. What comes back from disk has its checksum, and the books still count what
// is dropped: a gift or a recovery that lacks it fails the audit. Not thread-safe.
#pragma once

#include <cstdint>
#include <vector>

#include "cells/owner/holdings.h"
#include "cells/owner/vault.h"

namespace ringcheck::cells {

class Room {
 public:
  // `drop_images` is false if it has freed no disk.
  Room(const search::MemberSetup& setup, Store& store, Post& post, Holdings& holdings, Vault& vault,
       std::vector<Pile*> debts, std::function<bool()> drop_images);
  Room(const Room&) = delete;
  Room& operator=(const Room&) = delete;

  // Does a few milliseconds of that, if any is due. True if it did.
  bool make(uint64_t now_us);
  // Goes on for as long as memory is short. False if it still is.
  bool make_enough();
  // Lets other files have the disk that the scratch files no longer use. False if there is none.
  bool trim();
  // How much is in use of what it can hold without going past step 1.
  double fill() const;
  double copies_fill() const;  // The part of that which the end of a lap would free.
  bool has_met_full_disk() const { return has_met_full_disk_ && store_.file.exists(); }

 private:
  bool move_to_disk(const std::vector<Cell*>& cells);
  bool take_a_step();
  bool free_disk();
  void forget_refusals();
  bool spill_piles(const std::vector<Cell*>& cells);
  bool pin_cold_cells(std::vector<Cell*> cells) const;

  const search::MemberSetup& setup_;
  Store& store_;
  Post& post_;
  Holdings& holdings_;
  Vault& vault_;
  const std::vector<Pile*> debts_;
  const std::function<bool()> drop_images_;
  bool has_met_full_disk_ = false;
  uint64_t next_try_us_ = 0;  // After a try that freed nothing,
  bool was_crowded_ = false;  // and whether memory was short even then.
};

}  // namespace ringcheck::cells

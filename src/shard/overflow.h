// Chooses what goes to disk when memory is short.
//
// Levels go first, since they are written and read once, in order. Then go the slices of the visited set that
// free the most memory for what they cost: the run that must be written again, and the probes that may have
// to read it. Those are mostly the states of low progress, which only stragglers still meet. Once the filters
// of the runs leave the tables little room, the coldest are halved.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "shard/partition.h"

namespace ringcheck::shard {

// One thread at a time. The arena and the file must outlive it.
class Overflow {
 public:
  Overflow(Arena& arena, PageFile& file) : arena_(arena), file_(file) { arena.can_spill = file.exists(); }

  // Does a few milliseconds of splitting slices or of moving states to disk, if any is due. True if it did.
  bool make_room(std::span<Partition* const> partitions);

  // After some of the disk has been freed.
  void try_again() { pause_ = 0; }
  // Needed before any slice is destroyed.
  void forget_slices() { victims_.clear(); }

 private:
  bool spill_levels(std::span<Partition* const> partitions) const;
  bool spill_slices(std::span<Partition* const> partitions);
  bool fold_filters(std::span<Partition* const> partitions) const;
  void choose_victims(std::span<Partition* const> partitions);
  bool split_a_slice(std::span<Partition* const> partitions);

  Arena& arena_;
  PageFile& file_;
  std::vector<Slice*> victims_;  // The best is last.
  uint32_t pause_ = 0;           // Calls to let pass, after one that could move nothing.
};

}  // namespace ringcheck::shard

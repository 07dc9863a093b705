// The memory and the disk that one member's stretches share. Each value of progress is kept as a partition of
// a search by levels is, and so goes to disk in the same way: its queue first, and then slice by slice.
//
// Not thread-safe. It must outlive the stretches.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "shard/overflow.h"
#include "shard/shard.h"

namespace ringcheck::stretch {

class Store {
 public:
  explicit Store(const ShardOptions& options)
      : arena(options.memory_budget_bytes, options.table_bytes),
        file(options.scratch),
        candidate_bytes(options.candidate_bytes) {}

  // It must last until all those with its number are removed.
  void add(shard::Partition& partition) { partitions_.push_back(&partition); }
  void remove(uint32_t number) {
    overflow_.forget_slices();
    std::erase_if(partitions_, [&](const shard::Partition* one) { return one->number == number; });
  }

  // As in Overflow.
  bool make_room() { return overflow_.make_room(partitions_); }

  shard::Arena arena;
  shard::PageFile file;
  const size_t candidate_bytes;

 private:
  shard::Overflow overflow_{arena, file};
  std::vector<shard::Partition*> partitions_;
};

}  // namespace ringcheck::stretch

// The memory and the disk that one member's stretches share. Each value of progress is kept as a partition of
// a search by levels is, and so goes to disk in the same way: its queue first, and then slice by slice.
//
// Not thread-safe. It must outlive the stretches.
#pragma once

#include <algorithm>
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

  // As in Overflow. But what only fails to fit for being many values is better dealt again in smaller
  // stretches, which are shared out and saved one by one.
  bool make_room() {
    if (!arena.crowded() || has_a_large_value()) return overflow_.make_room(partitions_);
    arena.can_spill = false;
    return false;
  }

  shard::Arena arena;
  shard::PageFile file;
  const size_t candidate_bytes;

 private:
  static constexpr uint64_t kLargeShare = 4;

  bool has_a_large_value() const {
    uint64_t all = 0;
    uint64_t most = 0;
    for (const shard::Partition* value : partitions_) {
      const uint64_t states = value->visited.live().count;
      all += states;
      most = std::max(most, states);
    }
    return kLargeShare * most >= all;
  }

  shard::Overflow overflow_{arena, file};
  std::vector<shard::Partition*> partitions_;
};

}  // namespace ringcheck::stretch

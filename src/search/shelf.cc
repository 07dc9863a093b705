#include "search/shelf.h"

#include <algorithm>

namespace ringcheck::search {

template <class Test>
void Shelf::drop_if(Test test) {
  std::erase_if(levels_, [&](const auto& entry) {
    const bool drop = test(entry.first);
    bytes_ -= drop ? entry.second.bytes : 0;
    return drop;
  });
}

void Shelf::keep(uint32_t level, const Shard& shard, std::span<const uint32_t> partitions) {
  bytes_ -= levels_[level].bytes;
  levels_[level] = {};
  for (const uint32_t partition : partitions) {
    if (const Tally states = shard.frontier_tally(partition); states.count > 0) {
      std::string encoded;
      shard.encode_frontier(partition, encoded);
      add(level, std::move(encoded), states);
    }
  }
}

void Shelf::add(uint32_t level, std::string encoded, Tally states) {
  constexpr uint64_t kOverheadBytes = 128;
  Level& kept = levels_[level];
  kept.states += states;
  kept.bytes += encoded.capacity() + kOverheadBytes;
  bytes_ += encoded.capacity() + kOverheadBytes;
  kept.encoded.push_back(std::move(encoded));
}

void Shelf::keep_only(std::span<const uint32_t> levels) {
  drop_if([&](uint32_t level) { return !std::ranges::binary_search(levels, level); });
  for (const uint32_t level : levels) {
    levels_.try_emplace(level);
  }
}

void Shelf::drop_from(uint32_t level) {
  for (auto it = levels_.lower_bound(level); it != levels_.end(); it = levels_.erase(it)) {
    bytes_ -= it->second.bytes;
  }
}

void Shelf::thin(uint32_t base, uint32_t stride) {
  drop_if([&](uint32_t level) { return level > base && (level - base) % stride != 0; });
}

std::optional<uint32_t> Shelf::last_level() const {
  return levels_.empty() ? std::nullopt : std::optional(levels_.rbegin()->first);
}

std::vector<ShelfEntry> Shelf::entries() const {
  std::vector<ShelfEntry> entries;
  entries.reserve(levels_.size());
  for (const auto& [level, kept] : levels_) {
    entries.push_back({level, kept.states});
  }
  return entries;
}

}  // namespace ringcheck::search

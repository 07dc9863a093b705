#include "shard/overflow.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

namespace ringcheck::shard {
namespace {

// Parts of the shard's memory.
constexpr size_t kLevelsShare = 16;   // Levels may keep this, so that their blocks are full when they go.
constexpr size_t kVictimsShare = 32;  // Slices are chosen for this much at a time.
constexpr size_t kFiltersShare = 2;   // Filters may have this.
constexpr size_t kSpillShare = 16;    // One call moves at most this.

constexpr size_t kMostSpillBytes = 2 << 20;
// There is a table for each partition and progress, so small ones can add up to all of the memory.
constexpr size_t kLeastVictimBytes = kLeastPageBytes / 4;
// In fingerprints written.
constexpr double kProbeCost = 64;
// A fold makes a filter admit up to 2^5 times as much.
constexpr int kFoldCostBits = 5;
constexpr uint32_t kPauseCalls = 16;

size_t spill_bytes(const Arena& arena) {
  return std::min(arena.used_bytes() / kSpillShare + 1, kMostSpillBytes);
}

}  // namespace

bool Overflow::make_room(std::span<Partition* const> partitions) {
  if (pause_ == 0) file_.forget_refusals();
  if (pause_ > 0) {
    --pause_;
  } else if (file_.exists() && arena_.crowded()) {
    arena_.can_spill = true;
    uint64_t level_bytes = 0;
    for (const Partition* partition : partitions) {
      level_bytes += partition->frontier.spillable_bytes() + partition->found.spillable_bytes();
    }
    if (level_bytes <= arena_.used_bytes() / kLevelsShare && spill_slices(partitions)) return true;
    if (spill_levels(partitions)) return true;
    arena_.can_spill = false;
    pause_ = kPauseCalls;
  }
  return arena_.split_due && split_a_slice(partitions);
}

// The frontier is read in the order of the partitions, and the open level after it. So those of the frontier
// that have been expanded go first, then the open level, and what is needed soonest goes last.
bool Overflow::spill_levels(std::span<Partition* const> partitions) const {
  const size_t wanted = spill_bytes(arena_);
  uint64_t moved = 0;
  const auto spill = [&](LevelStates& states, size_t kept_bytes) {
    if (moved < wanted) moved += states.spill(wanted - moved, kept_bytes);
  };
  // At first each keeps its last block, which is still filling.
  for (const size_t kept_bytes : {kSegmentBytes, size_t{0}}) {
    for (Partition* partition : partitions) {
      if (partition->expanded == partition->frontier.tally().count) spill(partition->frontier, 0);
    }
    for (Partition* partition : partitions | std::views::reverse) spill(partition->found, kept_bytes);
    for (Partition* partition : partitions | std::views::reverse) spill(partition->frontier, 0);
  }
  return moved > 0;
}

bool Overflow::spill_slices(std::span<Partition* const> partitions) {
  if (victims_.empty() && fold_filters(partitions)) return true;
  if (victims_.empty()) choose_victims(partitions);
  size_t moved = 0;
  for (const size_t wanted = spill_bytes(arena_); !victims_.empty() && moved < wanted; victims_.pop_back()) {
    const size_t bytes = victims_.back()->bytes();
    if (!victims_.back()->spill(arena_, file_)) {
      victims_.clear();
      break;
    }
    moved += bytes;
  }
  return moved > 0;
}

bool Overflow::fold_filters(std::span<Partition* const> partitions) const {
  std::vector<Slice*> slices;
  size_t bytes = 0;
  for (Partition* partition : partitions) {
    partition->visited.for_each_slice([&](Slice& slice) {
      if (!slice.run || slice.run->filter_bytes() <= kCacheLineBytes) return;
      slices.push_back(&slice);
      bytes += slice.run->filter_bytes();
    });
  }
  const size_t before = arena_.used_bytes();
  if (bytes <= before / kFiltersShare) return false;
  std::ranges::sort(slices, {}, [](const Slice* slice) {
    return std::ldexp(static_cast<double>(slice->heat + 1), kFoldCostBits * slice->run->folds()) /
           static_cast<double>(slice->run->filter_bytes());
  });
  for (Slice* slice : slices) {
    if (before - arena_.used_bytes() <= before / kVictimsShare) slice->run->fold();
  }
  return true;
}

void Overflow::choose_victims(std::span<Partition* const> partitions) {
  std::vector<std::pair<double, Slice*>> ranked;
  for (Partition* partition : partitions) {
    partition->visited.for_each_slice([&](Slice& slice) {
      const double cost = static_cast<double>(slice.size()) + kProbeCost * static_cast<double>(slice.heat);
      slice.heat /= 2;
      if (slice.table.bytes() < kLeastVictimBytes) return;
      ranked.emplace_back(cost / static_cast<double>(slice.table.bytes()), &slice);
    });
  }
  std::ranges::sort(ranked, {}, &std::pair<double, Slice*>::first);
  for (size_t bytes = 0; victims_.size() < ranked.size() && bytes <= arena_.used_bytes() / kVictimsShare;) {
    victims_.push_back(ranked[victims_.size()].second);
    bytes += victims_.back()->table.bytes();
  }
  std::ranges::reverse(victims_);
}

bool Overflow::split_a_slice(std::span<Partition* const> partitions) {
  Slice* large = nullptr;
  for (Partition* partition : partitions) {
    partition->visited.for_each_slice(
        [&](Slice& slice) { large = slice.table.split_due() ? &slice : large; });
  }
  forget_slices();
  if (large != nullptr && (large->run ? large->spill(arena_, file_) : large->split(arena_))) return true;
  arena_.split_due = false;
  return false;
}

}  // namespace ringcheck::shard

// Which partition a state belongs to. A job keeps one layout for as long as it keeps its search.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace ringcheck {

inline constexpr uint32_t kMaxPartitions = 1U << 16;

struct Layout {
  // The bits that are hashed to choose the partition, state_words() words. Empty means the whole state.
  std::vector<uint64_t> projection;
  uint32_t partitions = 1;  // Any number from 1 to kMaxPartitions.

  bool operator==(const Layout&) const = default;
};

// True if a model of this width can be searched with `layout`. For layouts that come from a peer or a disk.
bool is_valid(const Layout& layout, size_t state_words);

}  // namespace ringcheck

// Which partition a state belongs to. A job keeps one layout for as long as it keeps its search.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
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

// A valid layout, made ready for the hot loop. Immutable.
class Partitioner {
 public:
  Partitioner(const Layout& layout, size_t state_words);

  uint32_t partition_of(const uint64_t* state) const {
    uint64_t sum = 0;
    for (const Term& term : terms_) {
      const auto product = static_cast<unsigned __int128>(state[term.word] & term.mask) * term.key;
      sum += static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
    }
    const uint64_t mixed = (sum ^ (sum >> 32)) * 0x9e3779b97f4a7c15;
    return static_cast<uint32_t>(((mixed >> 32) * partitions_) >> 32);
  }

 private:
  struct Term {
    size_t word;
    uint64_t mask;
    uint64_t key;
  };

  std::vector<Term> terms_;
  uint64_t partitions_;
};

}  // namespace ringcheck

// What expanding some states of the next level has given, held back until that level opens.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <limits>
#include <span>

#include "shard/arena.h"
#include "shard/record_list.h"
#include "shard/shard.h"

namespace ringcheck::shard {

// A queue that is filled, and then emptied. Its user bounds it, by bytes(). One thread at a time.
class Lookahead {
 public:
  explicit Lookahead(size_t record_words) : successors_(arena_, record_words) {}

  void add(std::span<const uint64_t> successors) {
    const size_t stride = successors_.record_words();
    for (size_t at = 0; at < successors.size(); at += stride) {
      successors_.reserve();
      std::memcpy(successors_.append(), &successors[at], stride * sizeof(uint64_t));
    }
  }

  size_t bytes() const { return arena_.used_bytes(); }
  bool has_successors() const { return taken_blocks_ < successors_.block_count(); }
  // Only if has_successors(). They last until clear().
  std::span<const uint64_t> take_successors() { return successors_.block(taken_blocks_++); }

  void clear() {
    successors_.clear();
    taken_blocks_ = 0;
    summary = {};
  }

  LevelSummary summary;  // The counts and findings of the states expanded.

 private:
  Arena arena_{std::numeric_limits<size_t>::max()};
  RecordList successors_;
  size_t taken_blocks_ = 0;
};

}  // namespace ringcheck::shard

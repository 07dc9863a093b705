// What expanding some states of the next level has given, held back until that level opens.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "shard/shard.h"

namespace ringcheck::shard {

// A queue that is filled, and then emptied. Its user bounds it, by bytes(). One thread at a time.
class Lookahead {
 public:
  struct Piece {
    size_t states = 0;
    std::span<const uint64_t> successors;  // Until the next add().
  };

  void add(size_t states, std::span<const uint64_t> successors) {
    words_.insert(words_.end(), successors.begin(), successors.end());
    ends_.push_back({states, words_.size()});
  }

  bool empty() const { return taken_ == ends_.size(); }
  size_t bytes() const { return words_.size() * sizeof(uint64_t) + ends_.size() * sizeof(End); }

  // Only if not empty().
  Piece take() {
    const size_t start = taken_ == 0 ? 0 : ends_[taken_ - 1].word;
    const End end = ends_[taken_++];
    return {end.states, std::span(words_).subspan(start, end.word - start)};
  }

  // Keeps its memory.
  void clear() {
    words_.clear();
    ends_.clear();
    taken_ = 0;
    summary = {};
  }

  LevelSummary summary;  // The counts and findings of all that was added.

 private:
  struct End {
    size_t states;
    size_t word;
  };

  std::vector<uint64_t> words_;
  std::vector<End> ends_;
  size_t taken_ = 0;
};

}  // namespace ringcheck::shard

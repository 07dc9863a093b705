// Uses the wait at the end of a level. A shard expands the first states that it has found for the next one,
// and keeps their successors until those states' turn comes.
//
// This is only memoisation. It keeps a batch only if that ended with nothing to report, and gives it back
// only for the very same states. All else is met again, in its own level. One thread at a time.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "compiler/model.h"

namespace ringcheck::shard {

class HeadStart {
 public:
  // It holds at most `most_words` of successors, and a quarter as many of states.
  HeadStart(size_t state_words, size_t most_words) : state_words_(state_words), most_words_(most_words) {}

  // Notes up to so many of the open level's states, from its first on.
  void collect(size_t states);
  void note(const uint64_t* record) {
    if (noted_.size() < wanted_words_) noted_.insert(noted_.end(), record, record + state_words_);
  }
  // Makes one call of the expander, which must have no other batch unfinished. False if none is due.
  bool work(Expander& expander, size_t batch_states);
  // The open level has ended. Only whole batches are kept.
  void stop();

  // The states of the oldest batch, or 0 if there is none.
  size_t next_states() const { return batches_.empty() ? 0 : batches_.front().states.size() / state_words_; }
  // That batch's expansion, which lasts until the next call. If it is of other states, all are dropped.
  std::optional<Expansion> take(std::span<const uint64_t> states);

 private:
  struct Expanded {
    std::vector<uint64_t> states;
    std::vector<uint64_t> successors;
    uint64_t sum = 0;  // These two are as in Expansion.
    uint64_t work = 0;
  };

  bool extend(Expander& expander, bool begins);

  size_t state_words_;
  size_t most_words_;
  size_t wanted_words_ = 0;
  std::vector<uint64_t> noted_;
  size_t begun_words_ = 0;  // Of those.
  size_t held_words_ = 0;   // Of their successors.
  std::optional<Expanded> unfinished_;
  std::deque<Expanded> batches_;
  Expanded taken_;
};

}  // namespace ringcheck::shard

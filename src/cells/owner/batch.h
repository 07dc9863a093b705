// The states that a member is expanding. They go to the expander one value of progress at a time, so that
// each step that lowers progress shows.
//
// Each is checked before go_on() returns, and so before Post::flush() can send a successor. If this member
// were lost after that, no books would show up the successors of a state that had changed. Not thread-safe.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "cells/owner/holdings.h"

namespace ringcheck::cells {

class Batch {
 public:
  enum class Kind : uint8_t {
    kOwn,
    kTrusted,  // A lost member gave them as done.
    // They were given to it as done. Its heir will expand them, so their steps are taken off the count, and
    // they are filed again.
    kVouched,
  };

  Batch(search::Steps& steps, Books& books, Holdings& holdings)
      : steps_(steps), books_(books), holdings_(holdings) {}

  // These take up to so many states.
  void begin(Cell& cell, size_t states);
  void begin(Kind kind, Pile& debts, size_t states);
  // Until it has ended, or the expander's time is up.
  void go_on();

  bool is_open() const { return !rest_.empty() || !part_.empty(); }
  size_t size() const { return size_; }
  uint64_t measured() const { return measured_; }  // These two are as in Report.
  uint64_t progress() const { return progress_; }

 private:
  std::span<uint64_t> room_for(size_t states);
  void begin(Kind kind, Cell* cell, std::span<uint64_t> records);
  void take_part();
  void step();

  search::Steps& steps_;
  Books& books_;
  Holdings& holdings_;
  std::vector<uint64_t> room_ = std::vector<uint64_t>(steps_.batch_words);
  Kind kind_ = Kind::kOwn;
  Cell* cell_ = nullptr;  // Of own states.
  size_t size_ = 0;
  std::span<uint64_t> records_;
  std::span<uint64_t> rest_;
  std::span<uint64_t> part_;   // In hand,
  shard::Progress value_ = 0;  // and the progress of all its states.
  Sums sums_;                  // Of the own states so far, or of all debts as they were read.
  uint64_t measured_ = 0;
  uint64_t progress_ = 0;
};

}  // namespace ringcheck::cells

// A *credit* is a word that only rises, and that is loaded only as the first step of a guard that waits for
// enough, as in `await (sent - head < SLOTS)`. Placing one can only open a guard, and a thread need not take
// that. So a proof without marks places each credit that heads a placement queue, unless that moves a thread.
// The state can then follow every run of the one before, to the same quiet states. That holds whatever the
// bounds are. So a proof that never waits at a bound is also one with more room there, though an unplaced
// credit might have filled it.
//
// No adapter or property may read the word, and the queue must be one that allows early writes. Any other
// load counts for as long as its thread's flow can reach it.
//
// merge/credits.h finds them. For one thread at a time.
#pragma once

#include "compiler/expander/stepper.h"
#include "compiler/pull/pull_table.h"

namespace ringcheck::compiler {

class EarlyCredits {
 public:
  // The table must have credits.
  EarlyCredits(const PullTable& table, Stepper& stepper)
      : table_(table), stepper_(stepper), next_(stepper.words) {}

  void place(uint64_t* state);

 private:
  bool may_yet_tell(const Credits::Teller& teller, const uint64_t* state) const;
  bool is_next(EndId end, const uint64_t* state) const;

  const PullTable& table_;
  Stepper& stepper_;
  std::vector<uint64_t> next_;
};

}  // namespace ringcheck::compiler

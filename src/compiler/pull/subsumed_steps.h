// A successor is left out if its step moved a thread, and an earlier successor leads to it by commits,
// accepts and placings that move none. Those steps are really taken, and the states compared whole. A run
// from the one that is left out is then a run from the other, with no more steps that move a thread. The two
// have the same threads, deliveries, errors and budgets, so they make the same headway. And no mark has gone
// from the earlier one that the later one needs.
//
// For one thread at a time.
#pragma once

#include "compiler/expander/stepper.h"
#include "compiler/pull/pull_table.h"

namespace ringcheck::compiler {

class SubsumedSteps {
 public:
  SubsumedSteps(const PullTable& table, Stepper& stepper);

  // Moves those that stay to the front, in their order, and gives their words.
  size_t keep_others(const uint64_t* state, std::span<uint64_t> successors);

 private:
  bool is_subsumed(const uint64_t* first, size_t index);
  bool has_no_less_under_way(const uint64_t* from, const uint64_t* to) const;
  bool leads_to(const uint64_t* from, const uint64_t* to);
  bool take(uint32_t action);

  const PullTable& table_;
  Stepper& stepper_;
  Stepper unseen_;                  // Its steps are guesses, so a bound that they meet is not named.
  BitSet lasting_;                  // All by which a step makes headway.
  std::vector<uint64_t> outlines_;  // Of each successor: a hash of those bits.
  std::vector<uint32_t> kept_;
  size_t last_distance_ = 0;       // From the last successor that was left out to the one that subsumes it.
  std::vector<uint64_t> scratch_;  // Two states.
  const uint64_t* reached_ = nullptr;
};

}  // namespace ringcheck::compiler

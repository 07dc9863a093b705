// Leaves out a successor that commits, accepts and placings lead to from another successor of the same state,
// since that one can do all that it could. Each claim is checked by taking those steps, so nothing rests on
// how they are guessed. docs/design/pulling.md has the argument. For one thread at a time.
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
  std::vector<uint64_t> scratch_;  // Two states.
  const uint64_t* reached_ = nullptr;
};

}  // namespace ringcheck::compiler

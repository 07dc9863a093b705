// Counts the rounds that a thread's loops run between two of its steps, as language/rounds.h says.
#pragma once

#include <vector>

#include "reference/fabric/rules.h"

namespace ringcheck::rules {

// Not thread-safe.
class RoundCounter {
 public:
  RoundCounter(Move& move, uint32_t thread) : move_(move), thread_(thread) {}

  void enter_loop(const Instruction& at);
  // The thread is at a kRound. Throws InputError at the limit.
  void count_round();

 private:
  bool repeats_saved_round();

  Move& move_;
  uint32_t thread_;
  int64_t rounds_ = 0;
  std::vector<int64_t> old_rounds_;  // Of each loop, under the old rule.

  Pc saved_pc_ = kNone;
  std::vector<int64_t> saved_variables_;
  size_t last_difference_ = SIZE_MAX;  // An index in those, which is likely to differ again.
  Pc outermost_ = 0;  // Of the rounds since the saved one. An outer loop's comes later in the code.
};

}  // namespace ringcheck::rules

// Seeded runs of a System at its full size. They only suggest facts, and no proof depends on them.
//
// Some actors are starved for long, so that each queue fills. Most runs go on from a saved state: one that
// has just been news, or one with a control that has seldom been met.
#pragma once

#include <functional>
#include <memory>

#include "compiler/walk/dice.h"
#include "induction/check/invariant.h"
#include "induction/guess/runner.h"
#include "induction/logic/effort.h"

namespace ringcheck::induction {

struct RunPlan {
  std::vector<Term> splits;
  int64_t scale = 0;  // About the size of the largest ring.
  bool heeds_hazards = true;
};

class RandomRuns {
 public:
  // Gives whether the state is news. Runs then go on from it first.
  using Sample = std::function<bool(const Control&, Runner&, walking::Dice&)>;

  RandomRuns(const System& system, RunPlan plan, Effort& effort, Sample sample);
  ~RandomRuns();

  // Takes about so many moves, and samples some of the states. Gives how many of those were news. Throws
  // Unproved if one enables a hazard.
  uint64_t run(uint64_t moves);

 private:
  class Walk;
  std::unique_ptr<Walk> walk_;
};

}  // namespace ringcheck::induction

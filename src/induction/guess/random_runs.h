// Seeded runs of a System at its full size. They only suggest facts, and no proof depends on them.
//
// Some actors are starved for long, so that each queue fills. Most runs go on from a saved state with a
// control that has seldom been met.
#pragma once

#include <functional>

#include "compiler/walk/dice.h"
#include "induction/check/invariant.h"
#include "induction/guess/runner.h"
#include "induction/logic/effort.h"

namespace ringcheck::induction {

struct RunPlan {
  std::vector<Term> splits;
  int64_t scale = 0;  // About the size of the largest ring.
  uint64_t moves = 0;
  bool heeds_hazards = true;
};

// Calls `sample` for some of the states. Throws Unproved if one of those enables a hazard.
void run_at_random(const System& system, const RunPlan& plan, Effort& effort,
                   const std::function<void(const Control&, Runner&, walking::Dice&)>& sample);

}  // namespace ringcheck::induction

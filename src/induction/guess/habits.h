// A first look at a System's runs: how its operands go from one entry to the next, and which sites are rare.
#pragma once

#include <vector>

#include "induction/guess/random_runs.h"
#include "induction/translation/tracking.h"

namespace ringcheck::induction {

struct Habits {
  std::vector<Tracking> trackings;  // By Hints::operands.
  std::vector<bool> is_rare;        // By Hints::counts: no run has more than two.
};

Habits habits_of(const System& system, const RunPlan& plan, uint64_t moves, Effort& effort);

}  // namespace ringcheck::induction

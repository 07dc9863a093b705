// The form of the invariant that is sought: how states are split, and which features their facts relate.
#pragma once

#include <vector>

#include "induction/guess/hull.h"
#include "induction/logic/system.h"

namespace ringcheck::induction {

struct Templates {
  std::vector<Term> splits;
  Shape state;
  std::vector<std::vector<Shape>> views;
  std::vector<int64_t> thresholds;
};

// The control variables.
std::vector<Term> control_splits(const System& system);
// About the size of the largest ring.
int64_t scale_of(const System& system);

// Those to try, in order. The later ones also split states by the threads' own tests: first by those that
// compare a variable with the length, and then with a constant. `is_rare` is by Hints::counts.
std::vector<Templates> templates_for(const System& system, const std::vector<bool>& is_rare);

}  // namespace ringcheck::induction

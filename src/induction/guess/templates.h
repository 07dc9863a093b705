// The form of the invariant that is sought: how states are split, and which features their facts relate.
#pragma once

#include <vector>

#include "induction/guess/hull.h"
#include "induction/logic/system.h"

namespace ringcheck::induction {

struct Templates {
  std::vector<Term> splits;
  std::vector<bool> is_passing;  // By split: it comes back to its old values, as a place does.
  Shape state;
  std::vector<std::vector<Shape>> views;
  std::vector<int64_t> thresholds;
  // By view: its facts speak only of the record itself, and are the same for all controls.
  std::vector<bool> is_shared;
};

// The control variables.
std::vector<Term> control_splits(const System& system);
// About the size of the largest ring.
int64_t scale_of(const System& system);
// Of a state, in each of the templates.
size_t count_features(const System& system);

// Those to try, in order: lean ones first. The later ones also split states by the threads' own tests: by
// those that compare a variable with the length, and at last with a constant. `is_rare` is by Hints::counts.
std::vector<Templates> templates_for(const System& system, const std::vector<bool>& is_rare);

}  // namespace ringcheck::induction

// Explores a draft with literal steps, to learn what can be observed in it. Thread-safe.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/violation.h"
#include "language/program.h"

namespace ringcheck::generator {

// The values, in one state, of the program's `cover` expressions.
using Observation = std::vector<int64_t>;

// For each observation, how likely its likeliest state is, roughly, if every step is drawn at random.
using Likelihoods = std::map<Observation, double>;

struct Survey {
  size_t states = 0;
  bool too_large = false;
  std::optional<ViolationKind> violation;  // That a step met. The survey stops there.
  bool may_hang = false;  // Some state leads to no done state and no abort: the draft is likely `stuck`.
  Likelihoods likelihood;
};

// With `at_rest`, only the states that `final` is asked of are observed.
Survey survey(const Program& program, bool at_rest, size_t max_states);

}  // namespace ringcheck::generator

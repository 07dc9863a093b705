// What is claimed of all reachable states of a System. It is the whole of a proof, apart from the system.
#pragma once

#include <map>
#include <vector>

#include "induction/logic/term.h"

namespace ringcheck::induction {

// A value for each of Invariant::splits.
using Control = std::vector<int64_t>;

struct Facts {
  Formula state;
  std::vector<Formula> views;  // Each holds of every record of its view.
};

// A state satisfies it if its control has facts, and they hold.
struct Invariant {
  std::vector<Term> splits;  // Any terms over the variables.
  std::map<Control, Facts> facts;
};

}  // namespace ringcheck::induction

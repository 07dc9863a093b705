// Turns a guess into an invariant. Wherever z3 finds a move that breaks a fact, the state behind that move is
// added to the guess, which weakens its facts. That ends once no move breaks any.
#pragma once

#include "induction/guess/candidate.h"

namespace ringcheck::induction {

// Throws Unproved, as soon as the guess enables a hazard too.
Invariant weaken(const System& system, Candidate& candidate, Effort& effort);

}  // namespace ringcheck::induction

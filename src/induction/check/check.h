// Checks an invariant from scratch, with a solver of its own. Nothing of how it was found counts.
//
// It holds of the initial state, each move keeps it, and it enables no hazard. So by induction no run has a
// violation, apart from the hangs that hangs.h rules out.
#pragma once

#include "induction/check/invariant.h"
#include "induction/logic/effort.h"
#include "induction/logic/system.h"

namespace ringcheck::induction {

// Returns only if the system has no violation. Throws Unproved.
void check_invariant(const System& system, const Invariant& invariant, Effort& effort);

}  // namespace ringcheck::induction

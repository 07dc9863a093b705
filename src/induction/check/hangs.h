// Shows that no state is `stuck`, given an invariant that holds.
//
// Suppose that one is. Run on from it without faults: let the fabric go on until the state is quiet, and give
// the threads turns. A thread lets its turn pass if its Wait holds. Otherwise it has an arm that passes, and
// it runs that guard and one transaction alone, which is a move that changes something and finds no guard
// false. That run is never done, and never serves the duty that is out of reach. So one of these holds:
//
// - It comes to a quiet state in which every Wait holds. The invariant must rule that out.
// - It has no end, and so stays on a cycle of controls. A variable with finitely many values, which the
//   cycle's moves change only one way, takes each move that changes it off the cycle. So does a
//   cursor that only rises, and that the invariant keeps near the variables which the cycle leaves alone.
// - On a cycle that is left, the threads that have no move there wait at each of their turns. The moves must
//   then lead off the cycle soon, as a producer's do that polls a word which has stopped changing.
#pragma once

#include "induction/check/obligations.h"

namespace ringcheck::induction {

// A move that may be taken from a state with one control to a state with another.
struct Passage {
  Control from;
  const Move* move = nullptr;
  Control to;
};

// The first case, in the state that the solver assumes. Throws Unproved.
void rule_out_deadlock(Solver& solver, const System& system, const Facts& facts);

// The others. The passages must be all that there are. Throws Unproved.
void rule_out_cycles(Solver& solver, const System& system, const Invariant& invariant,
                     const std::vector<Passage>& passages);

}  // namespace ringcheck::induction

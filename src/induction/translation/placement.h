// docs/fabric.md: "commit a store", and a request's way from "2. Transmit" to "4. Place", as one move.
//
// The move passes the oldest entry that is not placed. In a run of the program it stands where the entry's
// last word becomes visible, or for one that has none, where it is accepted with all before it placed. It
// never waits for room, for a receive or for a fence, which only adds runs. A packet that vanishes is one
// that is never placed.
#pragma once

#include "induction/translation/counters.h"

namespace ringcheck::induction {

std::vector<FabricRule> placement_rules(const Counters& counters);

}  // namespace ringcheck::induction

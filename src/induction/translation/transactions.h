// Merges a thread's steps into moves, by Lipton's reduction.
//
// A *transaction* is any steps that can be moved later, then at most one that cannot be moved, then any that
// can be moved earlier. So every run can be reordered into one of whole transactions, with the same alarms: a
// thread that is within one either has done nothing that others can tell, or can finish it without waiting.
//
// A *place* is a spot at which a transaction begins. One begins at each `await` and `choose`, and at each
// `poll` or `recv` that may wait, so no thread waits for another within one. A `final` can see the quiet
// states between a service's steps, so beside one, each of those steps is a transaction.
#pragma once

#include "induction/translation/rule.h"

namespace ringcheck::induction {

// Adds the thread's variables, moves, hazards and waits. Gives the spot of each place.
std::vector<uint32_t> add_transactions(const Counters& counters, uint32_t thread,
                                       const std::vector<Spot>& flow, System& system, Effort& effort);

}  // namespace ringcheck::induction

// Where a step stands with the timers that are held back. A fair cycle in which one is held back all the way
// round stops time, and hides all that follows its expiry. So each pair of timers is a fair goal, which a
// step lacks while the shorter holds the longer back from a clock. See language/passes/clock.cc.
//
// `outlasts` claims that its margin covers the way to the `stop`. So meanwhile, a thread that keeps coming to
// an arm for the shorter timer tries it in the end, and one that keeps finding a lock free takes it. Both are
// debts. And the longer timer may be due before another thread ends the run, so that end is no duty.
//
// No other goal gains or loses a cycle by this: each has a twin in which the clocks have ended.
#pragma once

#include "merge/fair_goals.h"
#include "reference/starved/fairness.h"

namespace ringcheck {

// Comes last, since it amends the rest of the conduct.
void add_held_time(const Fabric& fabric, const State& before, Step step, Conduct& conduct);

}  // namespace ringcheck

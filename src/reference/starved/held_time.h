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

#include "reference/starved/fairness.h"

namespace ringcheck {

// The goals of timers come after the program's own.
inline uint32_t goal_of_timers(const Program& program, uint32_t longer, uint32_t shorter) {
  return program.goals.size() + longer * program.timers.size() + shorter;
}

// All that Conduct::lacks can hold.
std::vector<uint32_t> fair_goals(const Program& program);

// Whether the guard that starts at `arm` tests one of these timers.
bool arm_heeds(const Thread& thread, Pc arm, const std::vector<uint32_t>& timers);

// Comes last, since it amends the rest of the conduct.
void add_held_time(const Fabric& fabric, const State& before, Step step, Conduct& conduct);

}  // namespace ringcheck

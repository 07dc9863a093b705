// Finds a hang that has too many states to list, by running into it.
#pragma once

#include "reference/stuck/hang.h"

namespace ringcheck {

// `start` is cut off from the goal and has no faults left, and `distance` is the number of literal steps to
// the farthest state after it. Gives nothing if the run makes progress after all, or is cut. The same
// arguments give the same hang. Thread-safe.
std::optional<Hang> run_into_hang(const Fabric& fabric, const State& start, uint32_t goal, uint64_t distance);

// Cuts out each stretch of a run that comes back to a state that it has been in, such as a poll that failed.
std::vector<Step> without_cycles(const Fabric& fabric, State start, const std::vector<Step>& steps);

}  // namespace ringcheck

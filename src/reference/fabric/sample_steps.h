// The steps of a state, for a run that takes only one of them. These functions keep no state, so any number
// of threads may call them.
#pragma once

#include <random>
#include <vector>

#include "reference/fabric/fabric.h"

namespace ringcheck {

// Whether some thread rests at an `any` with more values than are worth listing.
bool has_wide_choice(const Fabric& fabric, const State& state);

// As Fabric::list_all(), but of such an `any` it gives only the first value, the last, and one at random.
// It leaves out the placings of the queue pair `unplaced`, which take as long to list as their queue is.
std::vector<Step> sample_steps(const Fabric& fabric, const State& state, std::mt19937_64& random,
                               uint32_t unplaced = kNone);

}  // namespace ringcheck

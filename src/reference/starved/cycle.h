// Judges the cycle of a `starved` trace, with nothing of the search that found it. Thread-safe.
#pragma once

#include <span>

#include "reference/fabric/fabric.h"

namespace ringcheck {

// The violation of the first fair goal that the cycle lacks. Throws InputError unless its steps lead from
// `start` back to that very state, make a fair run, and lack one.
Violation judge_cycle(const Fabric& fabric, const State& start, std::span<const Step> cycle);

}  // namespace ringcheck

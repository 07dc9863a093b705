#pragma once

#include <cstdint>

namespace ringcheck {

// Names one merged step out of a state, in terms that both engines understand. The search only stores and
// compares it: a path is the list of the least StepId from each state to the next.
// The fast engine's are never 0.
using StepId = uint64_t;

}  // namespace ringcheck

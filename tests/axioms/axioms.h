// Arm's memory model, by its axioms. It shares no code and no idea with the fabric: it has no store buffers,
// old values or late loads, and only asks whether a graph of accesses has a cycle.
#pragma once

#include <set>

#include "random/small_programs.h"

namespace ringcheck::small {

// Those of the executions in which every thread ends.
std::set<Outcome> allowed_outcomes(const Threads& threads);

}  // namespace ringcheck::small

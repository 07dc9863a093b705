// Ends a job at its TimeLimits.
//
// One that has a trace ends at once, and the store makes a violation of it. One that has found a violation
// goes on until it has the trace. Any other gives up its group, and one guest finds out what made it large.
#pragma once

#include "scheduler/state.h"

namespace ringcheck::fleet {

void check_deadlines(State& state, JobEntry& job);

}  // namespace ringcheck::fleet

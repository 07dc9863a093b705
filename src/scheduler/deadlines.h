// Ends a job at its TimeLimits.
//
// One that has a trace ends at once, and the store makes a violation of it. One that has found a violation
// goes on until it has the trace. Any other gives up its group, and one guest finds out what made it large.
//
// A job spends its `max_time` only while it can search: not while a member is paused, silent or cut off, nor
// on work that a loss takes away.
#pragma once

#include "scheduler/state.h"

namespace ringcheck::fleet {

void check_deadlines(State& state, JobEntry& job);

// For a job that may have to go back to a checkpoint.
void refund_lost_work(JobEntry& job);

}  // namespace ringcheck::fleet

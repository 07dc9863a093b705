// Ends a job at its TimeLimits.
//
// One that has a trace ends at once, and the store makes a violation of it. One that has found a violation
// goes on until it has the trace. Any other gives up its group, and one guest finds out what made it large.
//
// A job spends its `max_time` by the processor time that its members report, on average over the group, in
// which absent workers count as idle. So whatever keeps them from working costs it nothing. Nor does work
// that a loss takes away.
//
// Jobs that share a limit end once they have spent it together, but each is assured of a little. On a ladder
// each leaves as much as it takes, for the rungs to come.
#pragma once

#include "scheduler/state.h"

namespace ringcheck::fleet {

void check_deadlines(State& state, JobEntry& job);

// What counts against its `max_time`.
int64_t counted_ms(const JobEntry& job);

// For two successive reports of a member.
void charge_time(State& state, JobEntry& job, const TaskReport& before, const TaskReport& now);

// For a job that may have to go back to a checkpoint.
void refund_lost_work(JobEntry& job);

}  // namespace ringcheck::fleet

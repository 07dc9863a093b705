// What a job's present search has done and has yet to do, in seconds of one worker. Both rest on measured
// time, so only the scheduler may go by them.
#pragma once

#include "scheduler/state.h"

namespace ringcheck::fleet {

// Without what it has lost.
double work_done_s(const JobEntry& job);
// For each new JobEntry::progress.
void note_lost_work(JobEntry& job, uint64_t states_before);

// By the search's own forecast, or by the estimate from smaller sizes. 0 if it has neither.
double work_ahead_s(const JobEntry& job);

}  // namespace ringcheck::fleet

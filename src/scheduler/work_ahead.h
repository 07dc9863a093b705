// What a job's present search has done and has yet to do, in seconds of one worker. Both rest on measured
// time, so only the scheduler may go by them.
#pragma once

#include "scheduler/state.h"

namespace ringcheck::fleet {

double work_done_s(const JobEntry& job);

// By the search's own forecast, or by the estimate from smaller sizes. 0 if it has neither.
double work_ahead_s(const JobEntry& job);

}  // namespace ringcheck::fleet

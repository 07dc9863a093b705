// What each job costs. The scheduler's clock gives the time for which it held workers, and the members' own
// accounts divide that among the activities.
#pragma once

#include "scheduler/state.h"

namespace ringcheck::fleet {

// A worker's time goes to its jobs in equal parts, and that of idle workers to all jobs that run.
void share_time(State& state, int64_t passed_ms);

// What a member has done between two of its reports.
void note_activities(JobNote& note, const ActivityTimes& before, const ActivityTimes& now);

// Of all its searches so far.
WorkerTime cost_of(const JobNote& note);

}  // namespace ringcheck::fleet

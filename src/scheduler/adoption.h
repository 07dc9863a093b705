// Forms a job's group again on the workers that still search it or hold its logs.
//
// A new scheduler, a healed partition and a power cut all look alike: a job has no group, and workers turn up
// with parts of it. Members of the newest term keep their ids, so a healthy search notices only a new term.
#pragma once

#include "scheduler/state.h"

namespace ringcheck::fleet {

// For a job with no group. Returns false if it must wait for more holders before it goes on.
bool adopt(State& state, JobEntry& job);

// Has a group that is changing, or is searching again what it lost, take over the logs of its holders.
void call_in_holders(State& state, JobEntry& job);

}  // namespace ringcheck::fleet

// How many workers a large job needs, and when to say that the cluster is too small for it.
//
// Running out of room once proves little: a recovery may have left the group lopsided, or other jobs may have
// taken part of its workers. So a group is too small only if the job runs out on it twice at one level, the
// second time formed afresh on disks that were cleared for it. A proof by cells has both tries on the same
// members, and goes on by levels in the second. The job is too large once that is known of the best groups
// that the cluster could make: see candidates.h.
//
// A try beside other jobs never counts, and its workers then take no guests. If those jobs are on a draining
// worker, or stay for five minutes, it gives up its group until they have left.
//
// A job that has found its violation may have to search again for the trace. Its note has the walk so far, so
// it need only reach the next waypoint. It gets 16 more tries, half of them with the partitions that fitted.
#pragma once

#include "scheduler/state.h"

namespace ringcheck::fleet {

// Notes what the job needs, takes it back to draining workers if no others will do, and stops its search if
// that is too large.
void check_fit(State& state, JobEntry& job);

// If the worker's disk is nearly full and a job runs there, deletes the logs of one that is set aside.
void check_disk(State& state, WorkerEntry& worker);

}  // namespace ringcheck::fleet

// How many workers a large job needs and can use, from what its members report.
#pragma once

#include "scheduler/state.h"

namespace ringcheck::fleet {

// Whether the leader's status describes the group as it is now.
bool settled(const JobEntry& job);

// Whether the search stands still for want of memory.
bool stalled(const JobEntry& job);

// To hold it in memory and on disk, or the size that its user fixed. At least 1, and at most `usable`.
uint32_t workers_needed(const JobEntry& job, uint32_t usable);

// Ends a job that no registered workers can hold, and requeues one that waits for absent workers, so that it
// does not keep the others idle.
void check_fit(State& state, JobEntry& job, uint32_t usable);

}  // namespace ringcheck::fleet

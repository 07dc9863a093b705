// The one rule for a draining worker: it gets no new job, and a job that has it, as a member or a holder,
// may keep it or return to it until its verdict. The job leaves once the workers in service have the room.
// A worker that has been told to stop drains likewise, for as long as it lasts.
#pragma once

#include "scheduler/state.h"

namespace ringcheck::fleet {

// The draining workers that the job has, and may use.
std::vector<const WorkerEntry*> drained_workers_of(const State& state, const JobEntry& job);

bool holds_up_a_drain(const JobEntry& job);

// Whether a stopping worker has nothing left to give, or nobody to give it to.
bool has_handed_over(const State& state, const WorkerEntry& worker);

// Whether the job has the room without them: on its own workers if it has any, or else on the best group that
// the workers in service could make.
bool can_leave_drained(const State& state, const JobEntry& job);
// The same, on these workers.
bool can_take_over(const State& state, const JobEntry& job, const std::vector<const WorkerEntry*>& workers);

// For a group that is about to start its next search, when leaving costs nothing. A group that is searching
// hands over its states: see resizing.h.
void leave_drained_before_start(State& state, JobEntry& job);

// Takes a job that no worker in service will do for back to its draining ones. False if it stays as it is.
bool return_to_drained(State& state, JobEntry& job);

}  // namespace ringcheck::fleet

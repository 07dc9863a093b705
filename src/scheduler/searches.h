// Takes a job from one of its searches to the next, on the group that it has.
#pragma once

#include "scheduler/state.h"

namespace ringcheck::fleet {

// Drops all that is known of the job's search, but not of its size or the machines. Its members start the
// search that `next` names.
void begin_search(State& state, JobEntry& job, JobResult next);

// Ends the search from outside. A guest then asks the job's plan what follows from that, and replays what
// random runs had found.
void stop_search(State& state, JobEntry& job, Cause cause, std::string reason);

// The same from its first search, as a new attempt that uses nothing of the old one.
void begin_again(State& state, JobEntry& job);

// For a job whose search is over. Lets go of the members that it does no good to keep.
void check_conclusion(State& state, JobEntry& job);

// The part of a note that holds for any search of its job.
JobNote lasting_part(JobNote note);

}  // namespace ringcheck::fleet

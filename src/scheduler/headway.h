// Whether a search gets on, and whether it is behind where it has been. Patience, charges, refunds of time
// and the call for checkpoints all go by these two, and each engine has its own measure.
//
// Levels, the steps of a trace and the seeds of a hunt are closed one by one. A proof by cells has no such
// thing: a variant may have one message, and the mean of those delivered rises and falls with nothing gained
// or lost. So it goes by its states.
#pragma once

#include "scheduler/state.h"

namespace ringcheck::fleet {

// Notes the leader's report. True if the search has got further than ever.
bool note_headway(State& state, JobEntry& job, const MemberStatus& status);

// Whether it is doing again what it has done before.
bool is_behind(const JobEntry& job);
// By so much that another worker's checkpoint may help.
bool is_far_behind(const JobEntry& job);

}  // namespace ringcheck::fleet

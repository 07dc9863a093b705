// A run that a release before 0.5.0 stored has no record. Its jobs' keys and tags tell what a record would.
// Thread-safe.
#pragma once

#include <span>

#include "coordinator/store/recorded_run.h"
#include "report/run_state.h"

namespace ringcheck::coordinator {

// Adds to `state` what these jobs say. They are those of one user's run that no record names, by ascending
// id. A later job that is `recorded` under the same origin replaces one of its variant, and that record tells
// what is missing in their stead.
void describe_by_tags(RunState& state, std::span<const Submission* const> jobs, const StandingJobs& recorded);

}  // namespace ringcheck::coordinator

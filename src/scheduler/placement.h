// Admits large jobs and sizes their groups. In order of priority, workers go to what admitted jobs need to
// fit, to the admission of more jobs, and to speed. Small groups waste the least, so speed gets only the
// rest.
#pragma once

#include <vector>

#include "scheduler/turns.h"

namespace ringcheck::fleet {

// `waiting` are the large jobs with no group or with an outgrown trial, oldest first. `usable` counts the
// workers that are present and not draining.
void place_large_jobs(State& state, const std::vector<JobEntry*>& waiting, uint32_t usable,
                      LastServed& served);

}  // namespace ringcheck::fleet

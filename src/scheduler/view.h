// The state, as status.h shows it.
#pragma once

#include "scheduler/state.h"

namespace ringcheck::fleet {

JobStatus view_job(const State& state, const JobEntry& job);
FleetStatus view_fleet(const State& state);

}  // namespace ringcheck::fleet

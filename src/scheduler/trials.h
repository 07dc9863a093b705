// Starts every new job at once as a trial: a guest beside a large job if no worker is idle. Sizes are unknown
// at submission and most jobs are small, so most end there. One that outgrows its trial joins the large jobs.
#pragma once

#include <vector>

#include "scheduler/state.h"

namespace ringcheck::fleet {

class Trials {
 public:
  // `fresh` are the jobs that wait for a trial, oldest first.
  void start(State& state, const std::vector<JobEntry*>& fresh);

 private:
  std::set<std::string> newest_next_;  // The users whose next turn goes to their newest job.
};

}  // namespace ringcheck::fleet

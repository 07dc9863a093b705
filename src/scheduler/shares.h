// Decides which large jobs run, and on how many workers. It only counts: resizing.h moves the workers.
//
// Jobs stand in a line, and each in turn is granted the workers that it needs, while there are any. A small
// group wastes the least, so a job gets more only from what is then left. That goes by the square root of the
// cost of its levels: costly levels are the best sign of much work ahead, and waste the least in waiting. So
// groups are small while many jobs remain, and widen as the night ends.
#pragma once

#include <vector>

#include "scheduler/state.h"

namespace ringcheck::fleet {

struct Share {
  JobEntry* job = nullptr;
  uint32_t need = 0;    // 0 if the job must wait. Other jobs give up workers at once to meet it.
  uint32_t most = 0;    // As many as it can use.
  uint32_t target = 0;  // With its part of the rest.
};

// `large` is by ascending id, and the result is in the order of the line. Says what each job would wait for.
std::vector<Share> share_out(State& state, const std::vector<JobEntry*>& large);

}  // namespace ringcheck::fleet

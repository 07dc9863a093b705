// When a thread has finished with an end for good, as after a failover.
//
// The error completions left on such an end are dead values. Which end a statement uses often depends on a
// small variable, as in `link[active]`, so the analysis follows the values of these selectors through the
// code. A variable that it does not follow may have any value, so it can only find an end needed too often.
#pragma once

#include <map>
#include <vector>

#include "language/program.h"

namespace ringcheck {

struct EndLiveness {
  // A valuation of the selectors is the sum of (value - low) * weight, and is below 64.
  struct Selector {
    uint32_t variable = 0;
    uint32_t weight = 1;
  };
  std::vector<Selector> selectors;

  // For each end and pc, a bit for each valuation: the thread may yet post on the end, poll it or test its
  // send queue. The bit does not depend on selectors that are dead at the pc.
  std::map<EndId, std::vector<uint64_t>> needed;
};

EndLiveness find_end_liveness(const Program& program, const Thread& thread, const std::vector<EndId>& ends);

}  // namespace ringcheck

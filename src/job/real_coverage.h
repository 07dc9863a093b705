// A search without sequence numbers has some runs that no numbers allow. They take nothing from its `safe`,
// but they must not count towards what that covered. See docs/design/methods.md. Thread-safe.
#pragma once

#include "report/verdict.h"

namespace ringcheck {

class Errands;

struct UnconfirmedPoints {
  std::vector<uint32_t> points;
  bool are_unreachable = false;  // Every real run was seen.
};

// Those of the points that short searches with numbers do not reach. Their work is counted. It is an errand.
UnconfirmedPoints find_unconfirmed(const Program& program, std::vector<uint32_t> points);

// Takes from a `safe` what only false runs have reached, and notes what may be such. It also takes
// progress that only runs with a crash make, and withholds the `safe` if it cannot tell.
void confirm_coverage(JobVerdict& verdict, const Errands& errands);

}  // namespace ringcheck

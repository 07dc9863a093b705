// What a clock that is held up, or a fair goal, asks of a job. See passes/clock.cc.
#pragma once

#include "language/signals.h"

namespace ringcheck {

// Whether a `safe` waits for the search for fair cycles.
inline bool needs_cycle_search(const Program& program) {
  return has_fair_goal(program) || has_clock(program);
}

}  // namespace ringcheck

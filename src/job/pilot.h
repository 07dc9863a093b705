// A few seeded runs with ample room, which tell a job how much room it will need, and whether it is large.
// They only choose where the effort goes, so no verdict is wrong if they miss. Their work is counted.
// Thread-safe.
#pragma once

#include "job/default_bounds.h"

namespace ringcheck {

struct Piloted {
  Bounds needed;  // Those that seem too small, with values that seem enough.
  bool is_large = false;
  bool met_violation = false;
};

// `written` has a fixed length.
Piloted fly_pilot(const Program& written, const Bounds& raised);

// The most entries that such runs bring into the queues of each end that has a width in `reductions`. They
// look for longer if the search is expected to have many `states`.
QueueWidths measure_queues(const Program& program, Reductions reductions, uint64_t states);

}  // namespace ringcheck

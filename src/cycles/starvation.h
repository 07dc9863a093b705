// Whether a fair run starves a goal, on native code. It first tries the quick proof of moves.cc, and then
// looks among the small steps of duties.cc. A cycle there is only a guide: the reference checker looks for a
// fair one along it. If that has none, the reference checker searches the whole variant. Thread-safe.
#pragma once

#include "cycles/search.h"
#include "reference/checker/cycle_search.h"

namespace ringcheck::cycles {

struct Starvation {
  enum By : uint8_t { kMoves, kDuties, kReference };

  CycleOutcome outcome;
  By by = kMoves;  // The last that was needed.
  bool lacks_room = false;
  bool lacks_path = false;  // It has met a cycle, and the room that it lacks is for the way there.
};

// With `has_no_hang`, the caller knows that no state of the program is `stuck`. A violation only ends its
// run. Throws as search() does, and ReplayError.
Starvation find_starvation(const Program& program, Reductions reductions, bool has_no_hang,
                           const Limits& limits);

}  // namespace ringcheck::cycles

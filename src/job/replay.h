// Turns the path that a search found into a trace, on the reference checker, and asks whether the violation
// would still be one with more room than the default bounds give. It takes milliseconds, or up to seconds for
// a hang. Thread-safe.
#pragma once

#include "job/default_bounds.h"
#include "merge/reductions.h"

namespace ringcheck {

struct Replayed {
  std::optional<Violated> violation;  // If it stands,
  std::string trace;                  // and then its file.
  Needs needs;                        // Or else: these may have caused it, so search again with more room.
  Cause cause = Cause::kNone;         // Or else: why there is no trace,
  std::string obstacle;               // as a clause.
};

// `searched` is `written` with raised bounds, and `reductions` are those of its search.
Replayed replay_found(const Program& written, const Program& searched, Reductions reductions,
                      const FoundViolation& found);

// What may have caused the violation in a trace of `searched`. It stands if that is nothing.
Needs needs_of_trace(const Program& written, const Program& searched, const Trace& trace);

}  // namespace ringcheck

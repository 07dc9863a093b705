// Turns the path that a search found into a trace, on the reference checker, and asks whether the violation
// would still be one with more room than the default bounds give. It takes milliseconds, or up to seconds for
// a hang. Thread-safe.
#pragma once

#include <functional>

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

// Whether a run still shows what it is shown for, on that program with other bounds.
using StillShows = std::function<bool(const Program&)>;

// What may have caused the violation in a trace of `searched`, or with `shows`, what that asks for. It stands
// if that is nothing.
Needs needs_of_trace(const Program& written, const Program& searched, const Trace& trace,
                     const StillShows& shows = {});

struct Unreal {
  std::string misnumbered;  // As why_misnumbered() gives it.
  Needs needs;
};

// Nothing, if a trace of `searched` is a real run of `written`. No command shows or counts any other.
std::optional<Unreal> why_unreal(const Program& written, const Program& searched, const Trace& trace,
                                 const StillShows& shows = {});

}  // namespace ringcheck

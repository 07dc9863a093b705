// Many bugs need no lap. The very steps that show one at smaller sizes then show it at the job's own, in a
// far shorter trace than random runs would give. Thread-safe.
#pragma once

#include <optional>

#include "job/default_bounds.h"

namespace ringcheck {

// The same steps in `written`, for a violation that a search of `copy` with those reductions has found. They
// may not be possible there, or be harmless, so only a replay tells.
std::optional<LiftedRun> lift(const Program& written, const Program& copy, Reductions reductions,
                              const FoundViolation& found, const Bounds& room_of_copy);

}  // namespace ringcheck

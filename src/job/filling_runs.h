// Seeded runs of literal steps that try to fill a bound's queue, by draining it only when nothing else can
// happen. What they find is real, and depends on the program alone. They only choose how a plan spends its
// effort. Thread-safe.
#pragma once

#include "job/default_bounds.h"

namespace ringcheck {

// Whether some run makes a step wait at the default bound of that name however far it can be raised, as a
// heartbeat does.
bool is_endless(const Program& written, const std::string& name);

}  // namespace ringcheck

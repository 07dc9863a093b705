// Proves, from the threads' code, that no run can put an `abort` off for ever. Thread-safe.
#pragma once

#include "merge/plan.h"

namespace ringcheck {

// Whether threads move only finitely often in every run that has no fault and delivers nothing. To try a
// guard is no move. It reads the plan's liveness, usage and failing ends.
bool runs_are_finite(const Plan& plan);

}  // namespace ringcheck

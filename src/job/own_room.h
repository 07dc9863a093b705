// Bounds that were raised for one program, as they apply to a related one. Thread-safe.
#pragma once

#include "report/verdict.h"

namespace ringcheck {

// Those of `raised` that a job could raise for `written`. The others would overrule what it states.
Bounds own_room(const Program& written, Bounds raised);

}  // namespace ringcheck

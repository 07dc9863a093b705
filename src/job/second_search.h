// The safety net under a job's `safe`. Thread-safe.
#pragma once

#include "report/verdict.h"

namespace ringcheck {

// Gives `safe` back, unless search_literally() finds a violation in its program. That is then the verdict,
// and its reason says that ringcheck has a bug. Where the length is `any`, it tries a few lengths.
JobVerdict after_second_search(JobVerdict safe);

}  // namespace ringcheck

// The safety net under a job's `safe`. Thread-safe.
#pragma once

#include "report/result.h"

namespace ringcheck {

// Gives `safe` back, unless search_literally() finds a violation in the program. That is then the verdict,
// and its reason says that ringcheck has a bug. Where the length is `any`, it tries a few lengths.
Result after_second_search(Result safe, const Program& program);

}  // namespace ringcheck

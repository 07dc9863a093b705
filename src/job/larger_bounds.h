// Searches a safe variant again, briefly, with more room where a send queue or a bound that it states made a
// step wait. What it finds changes only the caveats. docs/design/methods.md has the argument. Thread-safe.
#pragma once

#include <vector>

#include "job/errands.h"

namespace ringcheck {

// `written` is the job as it was submitted.
std::vector<LargerSearch> try_larger_bounds(const Program& written, const JobVerdict& safe,
                                            const Errands& errands);

}  // namespace ringcheck

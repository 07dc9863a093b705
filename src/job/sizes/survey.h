// Searches a large job's copies with smaller sizes, for a bug that needs no more and for an estimate. Nothing
// rests on it but where the effort goes. Its work is counted, so it depends on the variant alone.
// Thread-safe.
#pragma once

#include "report/smaller_sizes.h"

namespace ringcheck {

// Whether its rings or queues are so large that even its first levels may take many seconds.
bool has_real_sizes(const Program& written);

// Whether it has a copy that is much smaller. It takes milliseconds.
bool is_worth_a_survey(const Program& written);

// It takes a few seconds at most, and a small part of the job's own work.
Survey survey_sizes(const Program& written);

// Of random runs of a copy with those sizes, for under a second. Nothing says nothing.
std::optional<SmallerViolation> violation_of_runs(const Program& copy, const Sizes& sizes);

}  // namespace ringcheck

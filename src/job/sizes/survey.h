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

// What the job may spend on random runs before it searches, as Expansion::work.
uint64_t hunting_allowance(const Survey& survey, uint64_t max_states);
inline constexpr uint64_t kBlindAllowance = 2'000'000'000;  // If it has real sizes, and no estimate.

}  // namespace ringcheck

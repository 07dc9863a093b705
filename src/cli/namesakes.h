// A manifest that states no name takes its file's, which another manifest may have by chance. So a job counts
// as a namesake's if it came from another machine, or from another file that still exists. That cannot be
// told from a second checkout, so neither may replace a job of the other's that has not passed, nor pass on
// one. For one thread.
#pragma once

#include <vector>

#include "cli/jobs.h"
#include "cli/manifest.h"
#include "report/night.h"

namespace ringcheck::cli {

// The tags that tell which manifest has sent a job.
nlohmann::json tags_of_origin(const Manifest& manifest);

// Throws InputError if one of `entries` would hide a namesake's job among `saved`.
void refuse_to_hide_a_namesake(const Manifest& manifest, const std::vector<nlohmann::json>& entries,
                               const Jobs& saved);

// Throws InputError if a namesake has left the night cut short, and `changes` would pass for its rest though
// they end with other jobs.
void refuse_to_end_a_namesakes_night(const Manifest& manifest, const std::vector<nlohmann::json>& changes,
                                     const Jobs& saved);

// If a namesake has any of these jobs, adds a row that fails for each variant that has none as it is now.
void add_rows_hidden_by_namesakes(Night& night, const Manifest& manifest, const Jobs& jobs);

}  // namespace ringcheck::cli

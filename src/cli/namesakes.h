// A manifest that states no name takes its file's, which another manifest may have by chance. A job is a
// namesake's if it came from another file that still exists. That cannot be told from a second checkout, so
// neither may replace the other's job, nor pass on it. For one thread.
#pragma once

#include <string>

#include "cli/jobs.h"
#include "cli/manifest.h"
#include "report/night.h"

namespace ringcheck::cli {

// The path of the namesake that submitted this job. Empty if none did.
std::string namesake_behind(const Manifest& manifest, const nlohmann::json& job);

// Adds a row that fails for each variant whose rows are all of a namesake's other variant.
void add_rows_hidden_by_namesakes(Night& night, const Manifest& manifest, const Jobs& jobs);

}  // namespace ringcheck::cli

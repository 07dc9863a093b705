// Where a variant's states come from, as the `profile` of docs/results.md and as text. Thread-safe.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "compiler/profile/profile.h"
#include "report/words.h"

namespace ringcheck {

nlohmann::json profile_json(const Profile& profile);

// As "link from tx (queues, 31.0 times) and tail (memory, 2.5 times)".
std::string largest_sources(const Profile& profile);

// Empty if the job has no profile.
std::string profile_text(const nlohmann::json& job, const TextStyle& style);

}  // namespace ringcheck

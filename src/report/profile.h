// Where a variant's states come from, as the `profile` of docs/results.md and as text. Thread-safe.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "compiler/profile/profile.h"
#include "report/words.h"

namespace ringcheck {

// A -D option under which the variant gets as far as its profile's sample, with far fewer states.
struct CheaperSetting {
  std::string name;
  std::string value;
  uint64_t states = 0;
};

nlohmann::json profile_json(const Profile& profile);
nlohmann::json cheaper_settings_json(const Profile& profile, std::vector<CheaperSetting> settings);

// As "link from tx (queues, 31.0 times) and tail (memory, 2.5 times)".
std::string largest_sources(const Profile& profile);

// Empty if the job has no profile.
std::string profile_text(const nlohmann::json& job, const TextStyle& style);

}  // namespace ringcheck

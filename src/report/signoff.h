// The page that an engineer hands to a reviewer: all that one night has shown of one protocol. Thread-safe.
#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "report/night.h"

namespace ringcheck {

struct SourceHash {
  std::string name;
  std::string sha256;

  bool operator==(const SourceHash&) const = default;
};
using SourcesOfJob = std::function<std::vector<SourceHash>(const std::string& job)>;

// The files of the night's variants, each once.
std::vector<std::string> protocols_of(const Night& night);

// `jobs` are those that the night was judged from. The page needs nothing else.
std::string signoff_html(const Night& night, const std::string& file, const std::vector<nlohmann::json>& jobs,
                         const SourcesOfJob& sources_of);

}  // namespace ringcheck

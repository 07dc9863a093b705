// The page that an engineer hands to a reviewer: all that one night has shown of one protocol. Thread-safe.
#pragma once

#include <functional>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "report/night.h"

namespace ringcheck {

struct SourceHash {
  std::string name;
  std::string sha256;
};
using SourcesOfJob = std::function<std::vector<SourceHash>(const std::string& job)>;

// A page that needs nothing else, for each file of the night's variants, by its path in normal form. It has
// the rows of that file however it is spelt, and those of the same text under any name. `jobs` are those that
// the night was judged from.
std::map<std::string, std::string> signoff_pages(const Night& night, const std::vector<nlohmann::json>& jobs,
                                                 const SourcesOfJob& sources_of);

// The red page that stands for a run with no report.
std::string void_signoff_html(const std::string& title);

}  // namespace ringcheck

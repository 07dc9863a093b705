// A result object that has come from a store or over the API, read into the values that decisions need. It
// may be of any release, and of a job that has not finished. Thread-safe.
#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/rung.h"
#include "report/gist.h"

namespace ringcheck {

// As a result spells it.
std::string_view name_of(Cause cause);
nlohmann::json rung_json(const Rung& rung);

struct StoredResult {
  explicit StoredResult(const nlohmann::json& result);

  std::optional<Verdict> verdict;
  Cause cause = Cause::kNone;
  Rung rung;
  std::map<std::string, std::string> params;  // Only if it has a rung.
  std::string kind;  // Of its violation, if it has one. A later release may know more kinds.
  // Of a `safe`: why it must not pass, if no run of the variant does its work,
  std::string_view vacuity;
  std::vector<std::string> missed_covers;  // and the names of the user's covers that it did not reach.
};

// The verdict alone, which needs no other part of the result.
std::optional<Verdict> verdict_in(const nlohmann::json& result);

}  // namespace ringcheck

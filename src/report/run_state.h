// What the job log says of one user's run of a manifest in one night: an item of GET /api/v1/runs.
// Thread-safe.
#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <set>
#include <string>

namespace ringcheck {

struct RunState {
  std::string user;
  std::string run;                // NAME/NIGHT, as in its jobs' tag.
  uint64_t records = 0;           // How often `nightly` has recorded it.
  double started_at = 0;          // Of its newest record, or of its newest job if it has no record.
  std::set<std::string> origins;  // The manifests that go by this name.
  std::set<uint64_t> replaced;    // Its jobs that no longer count.
  uint64_t missing = 0;           // How many of its variants are yet to be submitted.

  std::string night() const { return run.substr(run.find('/') + 1); }
};

void to_json(nlohmann::json& object, const RunState& state);
void from_json(const nlohmann::json& object, RunState& state);

}  // namespace ringcheck

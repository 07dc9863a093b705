#include "scheduler/status.h"

#include <nlohmann/json.hpp>

namespace ringcheck {

void to_json(nlohmann::json& json, const JobStatus& status) {
  auto levels = nlohmann::json::array();
  for (const LevelSample& level : status.levels) levels.push_back({level.depth, level.width});
  json = {{"job", std::to_string(status.job)},
          {"running", status.running},
          {"waiting", status.waiting},
          {"search", status.search},
          {"purpose", status.purpose},
          {"outlook", status.outlook},
          {"news", status.news},
          {"states", status.states},
          {"depth", status.depth ? nlohmann::json(*status.depth) : nullptr},
          {"states_per_s", status.states_per_s},
          {"seconds", status.seconds},
          {"workers", status.workers},
          {"recoveries", status.recoveries},
          {"memory_bytes", status.memory_bytes},
          {"disk_bytes", status.disk_bytes},
          {"levels", std::move(levels)}};
  if (const auto& range = status.expected_states) json["expected_states"] = {range->least, range->most};
}

void to_json(nlohmann::json& json, const WorkerStatus& status) {
  auto jobs = nlohmann::json::array();
  for (const JobId job : status.jobs) jobs.push_back(std::to_string(job));
  json = {{"name", status.name},
          {"id", status.id},
          {"address", status.address},
          {"state", status.state},
          {"reason", status.reason},
          {"jobs", std::move(jobs)},
          {"states_per_s", status.states_per_s},
          {"memory_bytes", status.memory_bytes},
          {"memory_limit_bytes", status.memory_limit_bytes},
          {"disk_bytes", status.disk_bytes},
          {"disk_limit_bytes", status.disk_limit_bytes},
          {"silent_s", status.silent_s}};
}

void to_json(nlohmann::json& json, const Recovery& recovery) {
  json = {{"job", std::to_string(recovery.job)},
          {"worker", recovery.worker},
          {"cause", recovery.cause},
          {"age_s", recovery.age_s}};
}

void to_json(nlohmann::json& json, const FleetStatus& status) {
  json = {{"jobs", status.jobs},
          {"workers", status.workers},
          {"recoveries", status.recoveries},
          {"recoveries_total", status.recoveries_total},
          {"failed_checks", status.failed_checks},
          {"workers_wanted", status.workers_wanted}};
}

}  // namespace ringcheck

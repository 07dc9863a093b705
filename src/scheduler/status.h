// The scheduler's live view of jobs and workers, for the API. None of it is saved.
#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "scheduler/job.h"
#include "search/assignment.h"

namespace ringcheck {

struct LevelSample {
  uint32_t depth = 0;
  uint64_t width = 0;
};

struct JobStatus {
  JobId job = 0;
  bool running = false;  // Otherwise it is queued.
  std::string waiting;   // What it waits for. For a running job, it is empty unless something holds it up.
  std::string search;    // The identity of its present search.
  std::string purpose;   // Which search that is, and why, as a sentence.
  std::string outlook;   // How long it may take, likewise.
  std::vector<std::string> news;  // What its smaller sizes have shown, as paragraphs.
  uint64_t states = 0;
  std::optional<StateRange> expected_states;
  std::optional<uint32_t> depth;  // A search in no order has none.
  uint64_t states_per_s = 0;
  double seconds = 0;  // Spent running.
  uint32_t workers = 0;
  uint32_t recoveries = 0;
  uint64_t memory_bytes = 0;
  uint64_t disk_bytes = 0;
  std::vector<LevelSample> levels;  // Up to 128 of the closed levels, by ascending depth.
};

struct WorkerStatus {
  std::string name;
  std::string id;  // As in WorkerIdentity; empty if it is not known.
  std::string address;
  // "idle", "busy", "draining", "drained", "sick", "suspect", "away", "other build" or "revoked".
  std::string state;
  std::string reason;  // Why it is sick.
  std::vector<JobId> jobs;
  uint64_t states_per_s = 0;
  uint64_t memory_bytes = 0;
  uint64_t memory_limit_bytes = 0;
  uint64_t disk_bytes = 0;
  uint64_t disk_limit_bytes = 0;
  double silent_s = 0;
};

struct Recovery {
  JobId job = 0;
  std::string worker;
  std::string cause;
  double age_s = 0;
};

struct FleetStatus {
  std::vector<JobStatus> jobs;  // Those without a result, by ascending id.
  std::vector<WorkerStatus> workers;
  std::vector<Recovery> recoveries;     // The latest 100, newest first.
  uint64_t recoveries_total = 0;        // Under this scheduler.
  std::vector<Recovery> failed_checks;  // Likewise the latest 100, each with the leader that told of it.
  uint64_t workers_wanted = 0;          // How many these jobs could keep busy now.
};

// Objects whose keys are the names above. A job's id is a string, a level is [depth, width], and a range is
// [least, most].
void to_json(nlohmann::json& json, const JobStatus& status);
void to_json(nlohmann::json& json, const WorkerStatus& status);
void to_json(nlohmann::json& json, const Recovery& recovery);
void to_json(nlohmann::json& json, const FleetStatus& status);

}  // namespace ringcheck

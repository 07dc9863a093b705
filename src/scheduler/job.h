// A job as the scheduler and the workers see it.
#pragma once

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "base/reach.h"
#include "base/time_limits.h"
#include "language/program.h"
#include "report/gist.h"
#include "report/worker_time.h"
#include "scheduler/worker_identity.h"

namespace ringcheck {

// Unique in a cluster, and ascending in the order of submission.
using JobId = uint64_t;

// The weakenings of a job share one `max_time`, and so do those of all rungs of a ladder.
struct SharedLimit {
  JobId owner = 0;  // That job, or the lowest rung. 0 if the limit is not shared.
  uint64_t sharers = 0;
  bool is_of_ladder = false;
  std::vector<std::pair<JobId, int64_t>> spent_ms;  // By those that have ended.
};

struct JobSpec {
  JobId id = 0;
  std::string user;
  Variant variant;
  uint64_t max_states = 0;
  uint32_t max_depth = 0;      // 0 if it was not stated.
  uint32_t workers = 0;        // The size of its group; 0 leaves that to the scheduler.
  bool exhaustive = false;     // Only the breadth-first search of all merged steps.
  std::vector<uint8_t> stage;  // Which of its searches is due, as a PlanNote of job/plan.h.
  uint32_t attempt = 0;        // How often it has begun again because one of its workers was revoked.
  TimeLimits time{};
  bool has_trace = false;    // The store had an early one when it handed the job over.
  bool not_reached = false;  // As Cause::kNotReached.
  JobId weakens = 0;         // The job whose submission asked for this one, if any.
  SharedLimit shared{};
};

// How a job ended.
struct JobResult {
  std::string json;   // The object of report/result.h, with `seconds`, `workers` and `recoveries` filled in.
  std::string trace;  // The trace file; empty if there is none.
  Gist gist;
  // Unless this is empty, the job has not ended, but needs another search. A trace is then an early one.
  std::vector<uint8_t> next_stage;
  Reach whole;  // If that one is a proof or of a part, how far the whole has been searched; otherwise 0.
  bool of_part = false;
  std::string next_purpose;        // As JobPlan::purpose().
  std::string next_name;           // One word for that search, under which its cost is listed.
  bool next_in_any_order = false;  // As SearchLimits::any_order.
  uint64_t expected_states = 0;    // Of that search, by a counted estimate; 0 if there is none.
  std::vector<std::string> news;   // As JobPlan::news().
  // The scheduler fills these in.
  std::vector<WorkerIdentity> searched_by;  // Every worker that has had a part in any of its searches.
  uint32_t attempt = 0;
  int64_t elapsed_ms = 0;  // Of its `max_time`.
  WorkerTime cost{};
};

}  // namespace ringcheck

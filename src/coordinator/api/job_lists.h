// Answers of the form {"jobs": [...], ...}. A long one is made a piece at a time, each once the one before
// has been sent, so its length costs no memory and others get their turns in between.
#pragma once

#include <functional>
#include <nlohmann/json.hpp>
#include <vector>

#include "coordinator/api/http.h"
#include "coordinator/api/job_views.h"

namespace ringcheck::coordinator {

struct JobList {
  nlohmann::json other_keys = nlohmann::json::object();
  Detail detail = Detail::kWhole;
  std::function<void(nlohmann::json&)> amend{};  // For each job.
  bool saved = false;                            // The request has written something.
};

// The answer, or its first piece. `records` are their first_records(), and later pieces read theirs anew.
Response list_jobs(const JobViews& views, const JobList& list, const std::vector<JobId>& jobs,
                   const std::vector<Job>& records, const LiveJobs& live);

}  // namespace ringcheck::coordinator

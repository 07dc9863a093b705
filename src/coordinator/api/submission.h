// Turns the jobs of a request into what the store saves, and refuses those that could not run. Thread-safe.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "coordinator/store/job_store.h"

namespace ringcheck::coordinator {

// Builds every variant, and gives a job without a key a random one. Throws Refusal with the job's index.
std::vector<JobStore::NewJob> check_jobs(const nlohmann::json& jobs, const std::string& user);

}  // namespace ringcheck::coordinator

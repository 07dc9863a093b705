// What the client commands do with jobs: submit, list, wait for and show them. A job is the object of
// docs/api.md. For one thread.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "base/service_limits.h"
#include "base/time_limits.h"
#include "cli/client.h"
#include "cli/show.h"
#include "cli/variants.h"

namespace ringcheck::cli {

using Jobs = std::vector<nlohmann::json>;

inline constexpr size_t kMostIdsARequest = kMaxJobsInRequest;

// A limit is 0 to leave it to the cluster.
struct JobLimits {
  uint64_t max_states = 0;
  uint64_t max_depth = 0;
  uint64_t workers = 0;
  bool assumptions = false;
  bool exhaustive = false;
  TimeLimits time;
};

// An element of a submission's `jobs`, as yet without its key.
nlohmann::json job_entry(const std::string& file, const Variant& variant, const JobLimits& limits,
                         bool reuse);

// Says on standard error which variant was left out and why. The same reason is not repeated for a whole
// sweep.
void print_not_submitted(const std::string& file, const Defines& defines, const std::string& why);

// The keys of a request that say who asks. `user` may be empty.
nlohmann::json identity_json(const std::string& user);

// Whose the jobs will be that are submitted with `user`, which may be empty.
std::string owner_of_jobs(Client& client, const std::string& user);

// The jobs with these ids, in that order. An id that names none is reported on standard error, and makes
// `status` kBadInput. With `outwait`, it rides out an outage as wait_for does.
Jobs fetch_jobs(Client& client, const std::vector<std::string>& ids, ExitStatus& status,
                bool outwait = false);

struct JobList {
  Jobs jobs;           // The newest that pass the filters, by ascending id.
  uint64_t total = 0;  // How many pass them.
};

// `filters` is empty, or pairs as "&user=ada".
JobList list_jobs(Client& client, const std::string& filters, uint64_t limit);

// Replaces each job with its result, and those of its weakenings, and shows progress meanwhile. A revocation
// can reopen a `safe`, so those are read again after the last job has ended.
void wait_for(Client& client, Jobs& jobs);

// Gives each item of the jobs' `weakenings` the outcome of its own job so far. Returns those jobs.
Jobs add_weakened_outcomes(Client& client, Jobs& jobs, bool outwait = false);

// One job in full, or several as a table with the main findings under each.
ExitStatus show_jobs(Client& client, Jobs jobs, const ShowOptions& options);

// wait_for, then show_jobs.
ExitStatus wait_and_show(Client& client, Jobs jobs, const ShowOptions& options);

}  // namespace ringcheck::cli

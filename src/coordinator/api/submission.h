// Turns the jobs of a request into what the store saves, and refuses those that could not run. Thread-safe.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "coordinator/api/access.h"
#include "coordinator/api/fields.h"
#include "coordinator/store/job_store.h"

namespace ringcheck::coordinator {

struct CheckedJobs {
  std::vector<JobStore::NewJob> jobs;
  std::vector<size_t> skipped;  // Places in the request.
};

// Whether they take over kSmallSubmissionBytes of memory, with the jobs that would weaken them.
bool is_large(const CheckedJobs& checked);

// The user that the request names, if its token may act for that user. Throws Refusal.
std::optional<std::string> named_user(const Fields& fields, const Caller& caller);

// Whose the jobs of a request with `user` and `login` are. Throws Refusal.
std::string submitting_user(const Fields& fields, const Caller& caller);

// Builds every variant, and gives a job without a key a random one. A sweep skips the variants that a
// `require` excludes, unless that is all those of one main file. Throws Refusal, with the job's index if one
// is at fault. Its time and memory have no bound, so call it in a helper.
CheckedJobs read_submission(const std::string& body, const Caller& caller);

}  // namespace ringcheck::coordinator

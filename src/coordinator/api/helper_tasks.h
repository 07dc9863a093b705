// The work that helpers do for requests. Thread-safe. The calls throw Refusal.
#pragma once

#include "coordinator/api/helpers.h"
#include "coordinator/api/http.h"
#include "coordinator/api/submission.h"

namespace ringcheck::coordinator {

// As read_submission().
CheckedJobs check_in_helper(Helpers::Crew& crew, const Request& request);

// As trace_html().
std::string page_from_helper(const std::string& trace, const Request& request);

}  // namespace ringcheck::coordinator

// The work that helpers do for requests. Thread-safe. The calls throw Refusal.
#pragma once

#include "coordinator/api/helpers.h"
#include "coordinator/api/http.h"
#include "coordinator/api/submission.h"
#include "report/lost_coverage.h"

namespace ringcheck::coordinator {

// As read_submission().
CheckedJobs check_in_helper(Helpers::Crew& crew, const Request& request);

// As trace_html().
std::string page_from_helper(Allowance& allowance, const std::string& trace, const Request& request);

// Compiles texts that are in the store already, one at a time. Past a helper's limits it throws InputError.
class StoredTexts {
 public:
  explicit StoredTexts(Allowance& allowance) : helpers_(allowance) {}

  // Whoever holds this saves the start of a helper for each text.
  std::shared_ptr<Helpers::Crew> crew() { return helpers_.crew(); }

  Compiling for_store();
  std::vector<StatementLine> statements(const Variant& variant, const std::function<void()>& check_wanted);

 private:
  template <typename Result, typename Task>
  Result run(Task task, const std::function<void()>& check_wanted);

  std::timed_mutex turn_;
  Helpers helpers_;
};

}  // namespace ringcheck::coordinator

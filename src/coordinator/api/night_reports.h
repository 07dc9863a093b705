// What is unexpected in a night, and what has changed since the night before: the answer of
// GET /api/v1/report. Thread-safe. The calls throw Refusal.
#pragma once

#include <map>
#include <mutex>
#include <string>

#include "coordinator/api/job_views.h"

namespace ringcheck::coordinator {

class NightReports {
 public:
  using Parameters = std::map<std::string, std::string>;

  NightReports(JobLog& log, const JobStore& store, const JobViews& views)
      : log_(log), store_(store), views_(views) {}

  // As JSON. A report reads the results of two nights and depends only on the log, so it serves every
  // request that came before the log grew. `check_wanted` is called before each variant is compiled.
  std::string report(const Parameters& parameters, const std::function<void()>& check_wanted);

 private:
  struct Kept {
    uint64_t log_length = 0;  // It reflects at least this many entries.
    std::string text;
  };

  nlohmann::json judge(const JobQuery& query, const std::function<void()>& check_wanted) const;

  JobLog& log_;
  const JobStore& store_;
  const JobViews& views_;

  std::mutex mutex_;
  std::map<Parameters, Kept> kept_;
};

}  // namespace ringcheck::coordinator

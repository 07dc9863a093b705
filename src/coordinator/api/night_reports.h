// What is unexpected in a night, and what has changed since the night before: the answer of
// GET /api/v1/report. Thread-safe. The calls throw Refusal.
#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <set>
#include <string>

#include "coordinator/api/helper_tasks.h"
#include "coordinator/api/job_views.h"

namespace ringcheck::coordinator {

class NightReports {
 public:
  using Parameters = std::map<std::string, std::string>;

  NightReports(JobLog& log, const JobStore& store, const JobViews& views, StoredTexts& texts)
      : log_(log), store_(store), views_(views), texts_(texts) {}

  // As JSON. A report reads the results of two nights and depends only on the log, so it serves every
  // request that came before the log grew. `check_wanted` is called whenever it waits.
  std::string report(const Parameters& parameters, const std::function<void()>& check_wanted);

 private:
  void keep(const Parameters& parameters, uint64_t log_length, const std::string& text);
  std::string judge(const JobQuery& query, const std::function<void()>& check_wanted) const;

  JobLog& log_;
  const JobStore& store_;
  const JobViews& views_;
  StoredTexts& texts_;

  std::mutex mutex_;
  std::condition_variable made_;
  std::set<Parameters> under_way_;
  std::map<Parameters, std::string> kept_;
  uint64_t kept_length_ = 0;  // They all reflect at least this many entries of the log.
  uint64_t kept_bytes_ = 0;
};

}  // namespace ringcheck::coordinator

// Lists and counts of jobs. A query walks the whole index, which takes milliseconds for a year of nights.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/store/job_index.h"

namespace ringcheck::coordinator {

// The unfinished jobs that the scheduler is running. The others are queued.
using RunningJobs = std::set<JobId>;

class JobQuery {
 public:
  JobQuery() = default;

  // From the parameters in docs/api.md. Throws Refusal.
  explicit JobQuery(const std::map<std::string, std::string>& parameters);

  struct Page {
    std::vector<JobId> jobs;  // Newest first.
    size_t total = 0;
    bool more = false;
  };
  Page page(const JobIndex& index, const RunningJobs& running) const;

  // The newest `most` jobs of the night, and those of the last earlier night that has any. Both leave out
  // weakened jobs. If no night is named, it is the last in which a job passes the filters.
  struct Nights {
    std::string date, date_before;
    Page jobs, before;
    std::vector<RunState> runs, runs_before;
  };
  Nights nights(const JobIndex& index, size_t most) const;

  // The runs that have a job which passes the filters, or a record that does. With a night, they are as they
  // were at its end.
  std::vector<RunState> runs(const JobIndex& index) const;

  bool judged() const { return judged_; }
  bool brief() const { return brief_; }

  nlohmann::json summary(const JobIndex& index, const RunningJobs& running) const;

 private:
  using JobsByNight = std::map<std::string, size_t, std::greater<>>;  // The latest first.

  JobsByNight jobs_by_night(const JobIndex& index, const RunningJobs& running) const;
  bool matches_apart_from_time(const Job& job, const RunningJobs& running) const;
  bool matches_record(const RunName& name, const RecordedRun& run, const std::string& night) const;
  std::function<bool(const Job&)> test_of_time(const JobIndex& index) const;
  std::string wanted_night(const JobIndex& index) const;

  std::string user_, state_, verdict_, file_, night_;  // Empty for any.
  std::optional<std::pair<std::string, std::string>> tag_;
  std::string by_tag_;  // The tag whose values a summary counts.
  std::optional<bool> weakened_;
  bool judged_ = false;
  bool brief_ = false;
  double since_s_ = 0;
  double until_s_ = 1e15;
  JobId before_ = UINT64_MAX;
  size_t limit_ = 100;
};

}  // namespace ringcheck::coordinator

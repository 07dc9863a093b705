// Jobs as clients see them: the saved record, with its result or with the scheduler's live figures. A result
// comes only from the log, never from the scheduler. Thread-safe. The calls throw Refusal.
#pragma once

#include <memory>
#include <mutex>
#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "coordinator/api/job_query.h"
#include "coordinator/leader/leadership.h"
#include "coordinator/store/job_store.h"

namespace ringcheck::coordinator {

// The scheduler's JobStatus objects, by id.
using LiveJobs = std::shared_ptr<const nlohmann::json>;

RunningJobs running_jobs(const LiveJobs& live);

class JobViews {
 public:
  JobViews(JobLog& log, const JobStore& store, Leadership& leadership);

  // At most a moment old. While the scheduler is out of reach, the last ones seen. Take them before the
  // records, or a job that ends in between would seem to be queued again.
  LiveJobs live();
  LiveJobs last_live() const;

  // The newest records. If all have results, which never change, it does not sync.
  std::vector<Job> fresh(const std::vector<JobId>& jobs) const;

  // The records as this coordinator has them now. Throws kNotFound.
  std::vector<Job> known(const std::vector<JobId>& jobs) const;

  // Throws kUnavailable if a result is unreadable for now. listed() shows that job as waiting for it, and
  // leaves out all `levels`.
  nlohmann::json objects(const std::vector<Job>& jobs, const LiveJobs& live) const;
  nlohmann::json listed(const std::vector<Job>& jobs, const LiveJobs& live) const;
  // Gives them one at a time, as listed() or else objects() would, for as long as `visit` returns true.
  void each(const std::vector<Job>& jobs, const LiveJobs& live, bool listed,
            const std::function<bool(nlohmann::json)>& visit) const;
  nlohmann::json progress(JobId id) const;

 private:
  nlohmann::json all(const std::vector<Job>& jobs, const LiveJobs& live, bool listed) const;

  JobLog& log_;
  const JobStore& store_;
  Leadership& leadership_;

  std::mutex asking_mutex_;
  mutable std::mutex mutex_;
  LiveJobs live_;
  Clock::time_point live_at_;
};

}  // namespace ringcheck::coordinator

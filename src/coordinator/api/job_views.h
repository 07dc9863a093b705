// Jobs as clients see them: the saved record, with its result or with the scheduler's live figures. A result
// comes only from the log, never from the scheduler. Thread-safe. The calls throw Refusal.
#pragma once

#include <memory>
#include <mutex>
#include <nlohmann/json_fwd.hpp>
#include <span>
#include <vector>

#include "coordinator/api/job_query.h"
#include "coordinator/leader/leadership.h"
#include "coordinator/store/job_store.h"

namespace ringcheck::coordinator {

// The scheduler's JobStatus objects, by id.
using LiveJobs = std::shared_ptr<const nlohmann::json>;

enum class Detail : uint8_t {
  kWhole,
  kListed,  // No `levels` or `searched_by`, and a job whose result is unreadable is shown as waiting for it.
  kBrief,   // Also only the parameters that a table has room for.
};

RunningJobs running_jobs(const LiveJobs& live);

// Throws kNotFound unless the index has them all.
void require_known(const JobIndex& index, std::span<const JobId> jobs);

// A job's object as JSON. Its `levels` may be text, as read_results() gives them.
std::string job_text(nlohmann::json job);

// Copies of the records of the first of these jobs: at least one, and about kAnswerPieceBytes at most.
// Throws as require_known() does.
std::vector<Job> first_records(const JobIndex& index, std::span<const JobId> jobs);

class JobViews {
 public:
  JobViews(JobLog& log, const JobStore& store, Leadership& leadership);

  // At most a moment old. While the scheduler is out of reach, the last ones seen. Take them before the
  // records, or a job that ends in between would seem to be queued again.
  LiveJobs live();
  LiveJobs last_live() const;

  // Brings their records up to date. If all have results it does not sync, since only a revocation takes one
  // away, and each request has synced for those.
  void refresh(const std::vector<JobId>& jobs) const;
  Job fresh(JobId job) const;

  // As first_records(), from the index as this coordinator has it now.
  std::vector<Job> first_known(std::span<const JobId> jobs) const;

  // Throws kUnavailable if its result is unreadable for now.
  nlohmann::json object(const Job& job, const LiveJobs& live) const;
  // Gives their objects one at a time, for as long as `visit` returns true.
  void each(const std::vector<Job>& jobs, const LiveJobs& live, Detail detail,
            const std::function<bool(nlohmann::json)>& visit) const;
  std::string progress(JobId id) const;  // As JSON.

 private:
  JobLog& log_;
  const JobStore& store_;
  Leadership& leadership_;

  std::mutex asking_mutex_;
  mutable std::mutex mutex_;
  LiveJobs live_;
  Clock::time_point live_at_;
};

}  // namespace ringcheck::coordinator

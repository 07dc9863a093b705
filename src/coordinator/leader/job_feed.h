// Decides when one scheduler gets each unfinished job.
//
// A job that was submitted comes at once, since the queue had room for it. The scheduler holds a text for
// each job, and a `safe` can add many with the same one, so those wait here until it has room. So do
// those that run again because a worker was revoked. Their users take turns, and some room is kept for users
// who have few, and for jobs that only need to be cancelled. A rung of a ladder waits for the end of the one
// below. A job that follows another comes only once its `finish_by` has passed, to be ended. Not thread-safe.
#pragma once

#include <array>
#include <map>
#include <set>
#include <vector>

#include "coordinator/common/clock.h"
#include "coordinator/store/job_index.h"

namespace ringcheck::coordinator {

// Of the jobs that have waited here and that a scheduler has, as in store/queue.h.
inline constexpr QueueLoad kFullFeed = {10'000, 192 << 20};
inline constexpr QueueLoad kAssuredFeedOfUser = {200, 8 << 20};
inline constexpr QueueLoad kLargestFeed = {15'000, kFedTextBytes};

class JobFeed {
 public:
  // The jobs that the scheduler is to get now, in order. Each attempt comes once.
  std::vector<JobId> next(const JobIndex& index, int64_t now_ms = unix_time_ms());
  JobId seen_up_to() const { return seen_up_to_; }

 private:
  struct User {
    std::set<JobId> waiting;
    QueueLoad fed;
  };

  void take_late_followers(const JobIndex& index, int64_t now_ms);
  void hold_back(const Submission& job);
  void forget(const Submission& job);
  void forget_finished(const JobIndex& index);
  bool release(const Submission& job, bool cancelled);

  // The index's last id, and how many jobs were unfinished and cancelled, when nothing could be released.
  std::array<uint64_t, 3> stalled_at_{};
  JobId seen_up_to_ = 0;
  size_t reopened_seen_ = 0;
  int64_t followers_seen_ms_ = 0;
  std::set<JobId> late_followers_;
  std::map<std::string, User> users_;
  size_t waiting_ = 0;
  std::map<JobId, JobId> rungs_;  // Those that wait, each with the one below.
  std::set<JobId> fed_;           // Only those that have waited.
  QueueLoad fed_load_;
};

}  // namespace ringcheck::coordinator

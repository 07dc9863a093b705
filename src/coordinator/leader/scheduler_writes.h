// The store as one scheduler sees it: its writes, made under its token on a thread of their own. Results that
// arrive while a write is under way share the next one. One that cannot be saved holds up no other.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <set>
#include <thread>

#include "coordinator/store/job_store.h"

namespace ringcheck::coordinator {

class SchedulerWrites final : public SchedulerStore {
 public:
  // `post` runs a function on the scheduler's thread. The queues are bounded by the scheduler, which has at
  // most one write of each kind under way for a job.
  using Post = std::function<void(std::function<void()>)>;
  SchedulerWrites(JobStore& store, uint32_t token, Post post);
  ~SchedulerWrites() override;

  void save_result(JobId job, const JobResult& result, Done done) override;
  void save_early_trace(JobId job, const JobResult& result, Done done) override;
  void save_note(JobId job, const std::string& note, Done done) override;
  void save_roster(const std::string& roster, Done done) override;

  // Whether a write was refused for its token. A damaged database does that too, and a new tenure repairs it.
  bool deposed() const { return deposed_; }

 private:
  using Results = std::vector<std::pair<JobId, JobResult>>;
  struct QueuedResult {
    std::pair<JobId, JobResult> result;
    Done done;
  };
  struct QueuedHint {
    std::string what;
    std::function<void()> write;
    Done done;
  };

  void run(const std::stop_token& stop);
  void enqueue(QueuedHint hint);
  void save_results(Results results, std::vector<Done> dones);
  void carry_out(const std::string& what, const std::function<void()>& write, Done done);

  JobStore& store_;
  const uint32_t token_;
  const Post post_;
  std::atomic<bool> deposed_ = false;
  std::mutex mutex_;
  std::condition_variable_any queued_;
  std::deque<QueuedResult> results_;
  std::deque<QueuedHint> hints_;
  std::set<std::string> failing_;  // The writer's thread alone uses it.
  std::jthread writer_;
};

}  // namespace ringcheck::coordinator

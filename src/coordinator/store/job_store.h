// Every change to the job log, as a user or the scheduler means it. Each call returns once its change is on
// the disks of two coordinators, may be repeated, and throws Refusal. Thread-safe.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "coordinator/store/blobs.h"
#include "coordinator/store/compiling.h"
#include "coordinator/store/job_log.h"
#include "scheduler/store.h"

namespace ringcheck::coordinator {

// The write named a token that is no longer the newest.
struct Deposed : std::runtime_error {
  Deposed() : std::runtime_error("there is a newer scheduler") {}
};

class JobStore {
 public:
  JobStore(const EtcdClient& etcd, const Replicas& replicas, JobLog& log, Compiling compiling,
           uint64_t quota_bytes)
      : etcd_(etcd),
        replicas_(replicas),
        log_(log),
        blobs_(etcd, replicas, log),
        compiling_(std::move(compiling)),
        quota_bytes_(quota_bytes) {}

  struct NewJob {
    // The store fills in job, text, text_bytes, defines, identity, meaning, submitted_ms and night.
    Submission submission;
    Variant variant;
    std::string result;  // If not empty, the job is `incomplete` from the start, with this result.
    std::string tokens;  // A hash of its tokens_text(); empty if it does not compile.
  };
  // Saves all or none, and gives their ids. Every job has a key. Calls that arrive while a write is under
  // way share the next one.
  std::vector<JobId> submit(std::vector<NewJob> jobs);

  // Refuses it unless its run has exactly `after` records. It fills in id, at_ms and night. Unlike the
  // others, it is refused when it is repeated.
  void record_run(RunRecord record, uint64_t after);

  // `owner`, if given, must own them all. The scheduler then ends them, and the jobs that weaken them.
  void cancel(const std::vector<JobId>& jobs, const std::string& user,
              const std::optional<std::string>& owner);

  // These two need a sync of the log just before, so that a refusal is final.
  void revoke(const Revocation& revocation);
  // To each name it adds the ids that results have named with it. It refuses all if a contrary order for one
  // of the names has been saved since they were given, which by default is now.
  void revoke(const std::vector<WorkerRevocation>& revocations, std::optional<int64_t> given_ms = {});

  // True if `tenure`, whose token must be one above the newest, is now in force.
  bool claim(const Tenure& tenure);

  // These four also throw Deposed. One thread at a time may call them. A job that has an early trace ends as
  // a violation, whatever its result says. A note of over 1 MiB, compressed, is refused.
  void save_results(const std::vector<std::pair<JobId, JobResult>>& results, uint32_t token);
  void save_early_trace(JobId job, const JobResult& result, uint32_t token);
  void save_note(JobId job, const std::string& note, uint32_t token);
  void save_roster(const std::string& roster, uint32_t token);

  // Ends a job whose text cannot be read, if it is cancelled or the text is lost. False if it must wait.
  bool end_unreadable(JobId job, uint32_t token);

  // Call it once claim() has succeeded. Like load_specs(), it leaves out jobs whose text is unreadable.
  StoredFleet load_fleet(uint32_t token, const std::vector<JobId>& jobs) const;
  std::vector<JobSpec> load_specs(const std::vector<JobId>& jobs) const;
  Variant load_variant(JobId job) const;

  const Blobs& blobs() const { return blobs_; }
  const Compiling& compiling() const { return compiling_; }
  Troubles& troubles() const { return log_.troubles(); }
  uint64_t quota_bytes() const { return quota_bytes_; }

 private:
  struct Pending;

  SavedResult ending_of(JobId job, const JobResult& result, BlobBatch& batch) const;
  void read_reusable(const std::vector<NewJob>& jobs) const;
  void await_append(Pending& mine);
  std::vector<Pending*> append_pending();
  void top_up(std::vector<Pending*>& batch);
  void save_for_scheduler(const std::string& key, const std::string& value, uint32_t token);
  void check_space(const BlobBatch& texts, uint64_t most_bytes) const;

  const EtcdClient& etcd_;
  const Replicas& replicas_;
  JobLog& log_;
  const Blobs blobs_;
  const Compiling compiling_;
  const uint64_t quota_bytes_;
  std::atomic<uint64_t> serial_ = 0;

  std::mutex pending_mutex_;
  std::condition_variable appended_;
  std::deque<Pending*> pending_;  // Each has a thread that waits for it.
  bool appending_ = false;
};

}  // namespace ringcheck::coordinator

// The job log, folded into memory: every job's record, and the look-ups that decisions need. Texts, results
// and traces stay in etcd. Not thread-safe.
#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <unordered_map>
#include <unordered_set>

#include "coordinator/store/queue.h"
#include "coordinator/store/recorded_run.h"

namespace ringcheck::coordinator {

inline constexpr size_t kMostIdsInABar = 8;

// A job's last `safe`, which a revoked worker had searched.
struct VoidedResult {
  SavedResult ending;
  std::string worker;
  int64_t at_ms = 0;  // When it became void.
};

struct Job {
  Submission submission;
  std::optional<SavedResult> ending;
  std::optional<EarlyTrace> early;  // The shortest, unless it has ended with a violation of its own.
  // Of its ending, or the one that it reuses; null if that names none. They last as long as the index.
  std::shared_ptr<const std::vector<const WorkerIdentity*>> searched_by;
  bool names_are_lost = false;  // With the entry of the ending that it reuses. Any revocation then voids it.
  // A restore came after its `safe`, and may have lost a revocation. It is not reused.
  bool may_be_void = false;
  std::shared_ptr<const VoidedResult> voided;
  JobId below = 0;  // The next smaller rung of its ladder that compiles, among the jobs before it.

  // A restore came before its end, and may have lost the names of some of its workers. This is above any
  // attempt that those had a part in.
  uint32_t least_attempt = 0;

  // Only an ending of this attempt or a later one counts.
  uint32_t attempt() const { return std::max(least_attempt, voided ? voided->ending.attempt + 1 : 0); }

  // Of that attempt. A `finish_by` does not bind one that began after it.
  TimeLimits time() const {
    TimeLimits limits = submission.time;
    if (voided && voided->at_ms >= limits.finish_by_ms) limits.finish_by_ms = 0;
    return limits;
  }

  // Whether any attempt has ended so. What that has set going does not stop when it becomes void.
  bool was_safe() const { return voided || (ending && ending->verdict == "safe"); }

  // The jobs that weaken it, whichever attempt added them.
  std::vector<JobId> weakened() const {
    if (ending && !ending->weakened.empty()) return ending->weakened;
    return voided ? voided->ending.weakened : std::vector<JobId>();
  }

  const std::map<std::string, std::string>& weakenings() const {
    return ending && !ending->weakenings.empty() ? ending->weakenings : submission.weakenings;
  }

  // The blob of its trace; empty if it has none so far.
  std::string trace() const { return ending ? ending->trace : early ? early->trace : ""; }
};

struct RunName {
  std::string user;
  std::string run;

  friend bool operator<(const RunName& a, const RunName& b) {
    return std::tie(a.user, a.run) < std::tie(b.user, b.run);
  }
};

// A rung that was never searched is no failure to decide, and a ladder can have dozens.
inline std::string_view counted_as(const SavedResult& ending) {
  return ending.not_reached ? "not_reached" : std::string_view(ending.verdict);
}

// Over the life of the store. None of these falls, not even when a `safe` is voided.
struct StoreTotals {
  uint64_t elections = 0;
  std::map<std::string, uint64_t> endings = {
      {"safe", 0}, {"violation", 0}, {"incomplete", 0}, {"not_reached", 0}};
  uint64_t states = 0;
};

class JobIndex {
 public:
  // The first ending of a job stands, unless it is a `safe` and one of its workers is revoked, before or
  // afterwards. So does its first cancellation. A job with an early trace ends as a violation, whatever its
  // ending says.
  void apply(Change change);

  // By ascending id, from 1. Only a restore, a cold round or a lost entry leaves a gap.
  const std::deque<Job>& jobs() const { return jobs_; }
  JobId last_id() const { return last_id_; }
  const Job* find(JobId job) const;
  const Job* find_by_key(const std::string& user, const std::string& key) const;

  // The `safe` or `violation` that this build found for the very text of a job of this identity or meaning.
  // It is that of the newest search, but never a `safe` once any has met a violation.
  const SavedResult* reusable(const std::string& identity, std::string_view build) const;
  bool has_violation(const std::string& identity, std::string_view build) const;

  bool has_blob(const std::string& name) const { return blobs_.contains(name); }
  const std::set<JobId>& unfinished() const { return unfinished_; }
  uint64_t memory_bytes() const { return memory_bytes_; }  // Roughly.
  // With the room that is set aside for the weakenings of unfinished jobs.
  uint64_t taken_bytes() const { return memory_bytes() + queue().owed_bytes; }
  QueueLoad queue() const { return queue_; }
  QueueLoad queue_of(const std::string& user) const;

  // The unfinished jobs that were cancelled, and by whom.
  const std::map<JobId, std::string>& cancelled() const { return cancelled_; }

  const std::map<RunName, RecordedRun>& runs() const { return runs_; }

  // Gives the bytes that `run` grows by. It need not be one of this index's.
  uint64_t add_record(RecordedRun& run, const RunRecord& record) const;

  const RevokedWorkers& revoked_workers() const { return revoked_workers_; }
  // All that have barred a worker, oldest first, whether undone or not. One with many ids is cut up, so that
  // a page of them fits in an entry.
  const std::vector<WorkerRevocation>& bars() const { return bars_; }
  // When that name was last revoked or let in again, or 0.
  int64_t last_order_ms(const std::string& name) const;
  int64_t last_order_ms() const;  // Of any name.
  // All that any ending has named.
  const std::set<WorkerIdentity>& known_workers() const { return known_workers_; }
  // A job that had reused a `safe` which is now void does not run. It gets the new verdict of that job.
  bool follows_another(JobId job) const { return follows_.contains(job); }
  const std::set<JobId>& following() const { return follows_; }
  // How many sizes of its ladder have had a job; 1 if it is on none.
  size_t rungs_of(const Submission& job) const;
  // The jobs that have had to run again, in the order in which that came about. It only grows.
  const std::vector<JobId>& reopened() const { return reopened_; }

  const StoreTotals& totals() const { return totals_; }
  const Tenure& tenure() const { return tenure_; }
  const std::set<std::string>& list_keys_before_restore() const { return list_keys_before_restore_; }
  int64_t revoked_before_ms(const std::string& user) const;
  Change revocations() const;                                      // Those of tokens, and bars().
  uint64_t revocation_count() const { return revocation_count_; }  // It rises whenever those change.
  const Restore& last_restore() const { return last_restore_; }

 private:
  size_t place_of(JobId job) const;
  void add(Submission submission);
  void end(SavedResult ending);
  void offer_for_reuse(const Job& job);
  void note_restore();
  void revoke(const std::vector<WorkerRevocation>& revocations);
  bool void_if_revoked(Job& job);
  void void_if_run_again(JobId id, std::optional<uint32_t> attempt);
  void void_ending(Job& job, const std::string& worker);
  void release_followers(const Job& job);

  std::deque<Job> jobs_;
  std::unordered_map<std::string, JobId> by_key_;
  std::unordered_map<std::string, JobId> by_identity_;
  std::unordered_set<std::string> blobs_;                     // Texts and traces, which many jobs share.
  std::map<std::string, std::map<uint64_t, JobId>> ladders_;  // The newest job of each size.
  std::set<JobId> unfinished_;
  QueueLoad queue_;
  std::map<std::string, QueueLoad> queue_of_user_;
  uint64_t memory_bytes_ = 0;
  std::map<JobId, std::string> cancelled_;
  std::map<std::string, int64_t> revoked_;
  std::map<RunName, RecordedRun> runs_;
  RevokedWorkers revoked_workers_;
  std::vector<WorkerRevocation> bars_;
  std::map<std::string, int64_t> last_order_ms_;
  std::set<WorkerIdentity> known_workers_;
  std::set<JobId> follows_;
  std::multimap<JobId, JobId> followers_;  // By the job that they follow, or did until they were cancelled.
  std::vector<JobId> reopened_;
  int64_t last_bar_ms_ = 0;
  uint64_t revocation_count_ = 0;
  StoreTotals totals_;
  Tenure tenure_;
  std::set<std::string> list_keys_;
  std::set<std::string> list_keys_before_restore_;
  JobId last_id_ = 0;
  Restore last_restore_;
};

}  // namespace ringcheck::coordinator

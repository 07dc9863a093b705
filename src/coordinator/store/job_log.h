// The job log: numbered entries in etcd that are only ever appended, and this coordinator's index of them.
//
// Entry N is written only if it does not exist, by a writer who has applied entries 1 to N-1. So whatever the
// writer decided from its index (that a key is new, that a job has no result, that its token is the newest)
// is true at the moment of the write, however stale its reads were. Nothing rests on watches, leases or
// revisions.
//
// Each etcd member decides a transaction on its own database, which may be damaged. So no member's word is
// taken for anything. The outcome of a write is ignored. An entry is applied only when two members hold it,
// and the log ends only where two members say so (replicas.h). One of the two is sound, so both facts are
// true.
//
// No job may get its result from a release older than the one that accepted it, and any coordinator may
// become the scheduler. So a job is saved only in an entry at which older releases stop, and so is any change
// that they must not skip (Change::stops_older_releases). That is not written while an older coordinator is
// in reach, or has just been; meanwhile that one takes the jobs.
//
// An entry that no disk has is replaced by a marker (gaps.h). Nobody is answered until a restore has given it
// up, which voids all tokens and moves the job ids on.
//
// The index never goes back. Thread-safe.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <shared_mutex>
#include <span>
#include <thread>

#include "base/cluster_file.h"
#include "coordinator/common/refusal.h"
#include "coordinator/etcd/etcd_client.h"
#include "coordinator/store/job_index.h"
#include "coordinator/store/replicas.h"
#include "coordinator/store/troubles.h"

namespace ringcheck::coordinator {

inline constexpr const char* kTokenKey = "token";
inline constexpr const char* kSerialKey = "serial";
inline constexpr const char* kRosterKey = "roster";
std::string note_key(JobId job);
std::string serial_text(uint64_t serial);  // Sorts as the numbers do.

// In entries. One that lies further from the last sound one is taken to have a damaged key.
inline constexpr uint64_t kLongestGap = 10'000;

// The change would stop the older coordinators, and must wait until they are upgraded.
struct Upgrading : Refusal {
  Upgrading()
      : Refusal(kUnavailable,
                "the coordinators are being upgraded; until all three are, only the older ones take jobs, "
                "and nothing that they lack can be saved") {}
};

// An entry of one history of one job log (bookmarks.h).
struct Bookmark {
  uint64_t first_id = 0;    // Of the log's first entry.
  int64_t restored_ms = 0;  // Of the last restore before this one.
  uint64_t number = 0;
  uint64_t id = 0;

  auto operator<=>(const Bookmark&) const = default;
};

class JobLog {
 public:
  struct Outlook {
    std::function<bool()> majority_runs;
    std::function<std::string()> problem;
    std::function<void()> sync_failed;
    std::function<std::optional<Release>(int member)> release_of;  // Nothing, if it is out of reach.
    std::function<uint64_t()> furthest_vouched;
    std::function<void()> index_is_outdated;  // It holds an entry that the others have given up.
  };

  JobLog(const EtcdClient& etcd, Replicas& replicas, Outlook outlook)
      : etcd_(etcd), replicas_(replicas), outlook_(std::move(outlook)) {}

  // Starts following the log.
  void start();

  // Returns once the index holds all that was saved before the call. Throws Refusal within a few seconds.
  void sync();

  // Saves what `plan` makes of the index, unless that is empty. `plan` runs again each time that the log has
  // moved on, also by an earlier try of its own, so it must ask only for what is still missing. It may throw.
  // Throws Refusal: kUnavailable, kFateUnknown or kTooLarge; or Upgrading.
  void append(const std::function<Change(const JobIndex&)>& plan);

  template <typename Reader>
  auto read(const Reader& reader) const {
    const std::shared_lock lock(index_mutex_);
    return reader(index_);
  }

  // The number of entries applied. Cheap.
  uint64_t length() const { return length_; }

  LogPosition end() const;

  // Of an entry that has been applied, or 0 for the number 0.
  uint64_t id_of(uint64_t number) const;

  bool has_read(uint64_t id) const;  // Slow.

  // If this member's database has a sound entry further on than the next, the last one that is missing before
  // it. Throws EtcdError.
  std::optional<LogPosition> end_of_gap() const;

  // Of the last entry whose loss would matter to anyone.
  Bookmark bookmark() const;

  // Whether the bookmark is from after a restore that this log lacks, or names an entry of it that is gone.
  bool lacks(const Bookmark& bookmark) const;

  // Waits for an entry after the first `length`.
  void await_change(uint64_t length, Duration timeout) const;

  // Whether this process has ever caught up, and whether it has also reached a majority in the last 3 s.
  bool caught_up() const { return caught_up_; }
  bool ready() const;
  bool synced_within(Duration time) const { return Clock::now() - synced_at_.load() < time; }

  // Whether the last sync read from a peer's database that the scrubber had not yet checked. Read it after
  // ready().
  bool checking() const { return checking_; }

  // What counts against the quota: the database, or kRecordWeight times the index if that is more. So memory
  // is bounded too, however well the entries compress.
  uint64_t used_bytes() const { return used_bytes(database_bytes_); }
  uint64_t used_bytes(uint64_t database_bytes) const;

  Troubles& troubles() const { return troubles_; }

  // Whether reading the log has kept failing though a majority runs.
  bool is_stuck() const;

  // Call it before writing to etcd. etcd keeps its last 15,000 writes in memory, whatever their size, and
  // reads up to 10,000 back at a start. So large ones are spaced out with empty ones, to kMeanWriteBytes.
  void space_out(const Transaction& transaction) const;

  // Runs a call to etcd until it succeeds, with rising time-outs. Throws Refusal (kUnavailable) in the end.
  void persist(const std::function<void(Duration timeout)>& call) const;

 private:
  void follow(const std::stop_token& stop);
  void catch_up(Duration timeout, std::optional<uint64_t> target = {});
  void read_ahead();
  void apply(LogPosition from, std::span<StoredEntry> entries);
  std::string problem() const;
  std::optional<int> count_upgraded();
  Release release_for(const Change& change);
  void note_losses(const LogEntry& entry);
  Change restore_to_record() const;
  void record_restore();
  void clear_place(uint64_t number, Duration timeout) const;
  void show_losses();
  void look_after_space();

  const EtcdClient& etcd_;
  Replicas& replicas_;
  const Outlook outlook_;

  mutable std::shared_mutex index_mutex_;
  JobIndex index_;
  std::deque<uint64_t> ids_ = {0};
  Release release_ = kUnnamedRelease;  // The newest of any entry.
  Bookmark bookmark_;
  std::set<uint64_t> lost_;  // The entries that are only markers, and that no restore has given up yet.
  std::map<uint64_t, int64_t> given_up_at_ms_;  // The others.
  std::atomic<uint64_t> length_ = 0;

  std::timed_mutex append_mutex_;

  mutable std::mutex sync_mutex_;
  mutable std::condition_variable_any changed_;
  uint64_t syncs_wanted_ = 0;
  uint64_t syncs_done_ = 0;
  std::atomic<Clock::time_point> synced_at_{};
  std::atomic<bool> failing_ = false;
  std::atomic<bool> caught_up_ = false;
  std::atomic<bool> checking_ = true;

  int tries_to_read_ahead_ = 3;  // Only the follower uses it.
  Clock::time_point space_checked_at_;
  std::atomic<uint64_t> database_bytes_ = 0;
  mutable std::atomic<int64_t> unspaced_bytes_ = 0;
  std::atomic<Clock::time_point> older_seen_at_ = Clock::now();
  mutable Troubles troubles_;
  std::jthread follower_;
};

}  // namespace ringcheck::coordinator

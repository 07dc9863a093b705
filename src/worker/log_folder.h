// A worker's folder on a real disk: DIR/logs/JOB/ holds that job's files. It never moves or deletes a file
// that is not named as a search's log names its own. Syncing and deleting happen on a thread of their own.
// Not thread-safe, and it must outlive the disks that it gives out.
#pragma once

#include <algorithm>
#include <chrono>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "scheduler/job.h"
#include "search/environment.h"
#include "worker/helper.h"

namespace ringcheck::fleet {

// Carries word of a failed or hanging sync from the thread that met it. Thread-safe.
class DiskFault {
 public:
  void set(std::string why) {
    const std::lock_guard lock(mutex_);
    why_ = std::move(why);
  }
  // When the sync that is under way began, if there is one.
  void note_sync(std::optional<std::chrono::steady_clock::time_point> began) {
    const std::lock_guard lock(mutex_);
    sync_began_ = began;
  }
  std::string take() {
    const std::lock_guard lock(mutex_);
    if (sync_began_ && std::chrono::steady_clock::now() - *sync_began_ > kLongestSync)
      return "its disk does not end a sync";
    return std::exchange(why_, {});
  }

 private:
  // Disks that are only slow must not make a whole fleet sick, and a checkpoint can have gigabytes.
  static constexpr std::chrono::minutes kLongestSync{10};

  std::mutex mutex_;
  std::string why_;
  std::optional<std::chrono::steady_clock::time_point> sync_began_;
};

class LogFolder {
 public:
  // Creates and locks the folder. Throws InputError if it cannot, as when another worker uses it.
  // All logs and scratch files together keep to `limit_bytes`, or if that is 0, to most of what is free, or
  // was at an earlier start if that is more.
  explicit LogFolder(const std::filesystem::path& dir, uint64_t limit_bytes = 0);
  ~LogFolder();

  std::vector<JobId> list() const;
  std::unique_ptr<MemberDisk> open(JobId job);
  void remove(JobId job);

  // A label is the name of an empty file in the job's folder, which each sync of a log makes durable. Call it
  // after open().
  void label(JobId job, uint64_t label);
  const std::map<JobId, uint64_t>& labels() const { return labels_; }

  // Why a sync has failed since the last call, if one has.
  std::string take_fault() { return fault_.take(); }
  // Writes and syncs a small file, and says what went wrong, if anything. Any thread may call it.
  std::string test_disk() const;

  // Counts a little of the limit as used, for the worker's other files. Call it once.
  void spare_room() { quota_->count(std::min<uint64_t>(quota_->limit_bytes() / 64, 1 << 20)); }

  // Raises a default limit if much more is free by now, and says whether it did.
  bool raise_default_limit();

  // Sets half of the free room aside for a child's own files, until the result is dropped. Any thread may
  // call it.
  std::shared_ptr<const uint64_t> lend();

  Scratch& scratch() { return *scratch_; }
  const DiskQuota& quota() const { return *quota_; }

 private:
  std::filesystem::path logs_;
  std::filesystem::path trash_;
  const bool has_default_limit_;
  int lock_ = -1;
  std::optional<DiskQuota> quota_;
  // What the quota counts for each job. Its files may be gone or cut short since.
  std::map<JobId, std::shared_ptr<uint64_t>> charged_bytes_;
  std::map<JobId, uint64_t> labels_;
  std::unique_ptr<Scratch> scratch_;
  DiskFault fault_;
  Helper helper_;
};

}  // namespace ringcheck::fleet

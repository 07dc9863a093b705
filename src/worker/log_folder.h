// A worker's folder on a real disk: DIR/logs/JOB/ holds that job's files. Syncing and deleting happen on a
// thread of their own. Not thread-safe, and it must outlive the disks that it gives out.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <vector>

#include "scheduler/job.h"
#include "search/environment.h"
#include "worker/helper.h"

namespace ringcheck::fleet {

class LogFolder {
 public:
  // Creates and locks the folder. Throws InputError if it cannot, as when another worker uses it.
  // All logs and scratch files together keep to `limit_bytes`, or if that is 0, to most of what is free.
  explicit LogFolder(const std::filesystem::path& dir, uint64_t limit_bytes = 0);
  ~LogFolder();

  std::vector<JobId> list() const;
  std::unique_ptr<MemberDisk> open(JobId job);
  void remove(JobId job);

  Scratch& scratch() { return *scratch_; }
  const DiskQuota& quota() const { return *quota_; }

 private:
  std::filesystem::path logs_;
  std::filesystem::path trash_;
  int lock_ = -1;
  std::optional<DiskQuota> quota_;
  std::unique_ptr<Scratch> scratch_;
  Helper helper_;
};

}  // namespace ringcheck::fleet

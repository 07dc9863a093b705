// A worker's folder on a real disk: DIR/logs/JOB/ holds that job's files. Syncing and deleting happen on a
// thread of their own. Not thread-safe, and it must outlive the disks that it gives out.
#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "scheduler/job.h"
#include "search/environment.h"
#include "worker/helper.h"

namespace ringcheck::fleet {

class LogFolder {
 public:
  // Creates and locks the folder. Throws InputError if it cannot, as when another worker uses it.
  explicit LogFolder(const std::filesystem::path& dir);
  ~LogFolder();

  std::vector<JobId> list() const;
  std::unique_ptr<MemberDisk> open(JobId job);
  void remove(JobId job);

  // What the logs could grow to: the free space and what they take now.
  uint64_t room_bytes() const;

 private:
  std::filesystem::path logs_;
  std::filesystem::path trash_;
  int lock_ = -1;
  Helper helper_;
};

}  // namespace ringcheck::fleet

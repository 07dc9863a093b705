// A machine's disk: a folder for each job, on which a sync takes time.
#pragma once

#include <memory>

#include "scheduler/job.h"
#include "search/memory_disk.h"
#include "simulator/world.h"

namespace ringcheck::simulator {

class Disk {
 public:
  Disk(World& world, int sync_us) : world_(world), sync_us_(sync_us) {}

  std::vector<JobId> list() const;
  // Calls `on_sync` at each start_sync().
  std::unique_ptr<MemberDisk> open(JobId job, Action on_sync);
  void remove(JobId job) { folders_.erase(job); }

  // Of what was not synced, each file keeps nothing, a part, or a part followed by zeros.
  void cut_power();
  void wipe() { folders_.clear(); }
  // Flips bits in some files, and cuts short or deletes others.
  void damage();
  void back_up() { backup_ = folders_; }
  void restore_backup() { folders_ = backup_; }
  void fill(uint64_t time_us) { full_until_us_ = world_.now_us() + time_us; }

 private:
  class Folder;

  World& world_;
  int sync_us_;
  std::map<JobId, MemoryDisk> folders_;
  std::map<JobId, MemoryDisk> backup_;
  uint64_t full_until_us_ = 0;
};

}  // namespace ringcheck::simulator

// Keeps a job that crashes or hangs its worker from taking down the fleet. If a thread faults while it runs a
// job's code, the process starts afresh under the same pid and names that job to the scheduler, which ends
// the job after a few times. A crash outside any job ends the process as usual.
#pragma once

#include <atomic>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "scheduler/job.h"

namespace ringcheck::fleet {

// Call it once, before any thread starts. Gives the job, if any, that ended the previous process.
std::vector<JobId> restart_after_crashes();

// Names the job whose code this thread runs from now on, if any.
void name_running_job(std::optional<JobId> job);

// Watches the thread that makes it, which must call enter() again and again.
class HangWatch {
 public:
  HangWatch();

  // As name_running_job().
  void enter(std::optional<JobId> job);

  // Restarts the process as after a crash, once enter() has not been called for `limit_s` seconds. It watches
  // from a thread that takes no lock and allocates nothing, since the hung thread may hold the allocator's
  // lock.
  void start(uint32_t limit_s);

  struct Hang {
    uint32_t seconds = 0;
    std::optional<JobId> job;  // To blame. None, if the thread has mostly waited for its machine.
  };
  // What that other thread calls once a second.
  Hang check();
  // For how many checks in a row it has been stuck and waiting for its machine. Thread-safe.
  uint32_t stalled_s() const { return stalled_s_; }

 private:
  bool waits_for_machine() const;

  const std::string call_path_;
  std::atomic<JobId> job_ = 0;
  std::atomic<bool> inside_ = false;
  std::atomic<uint64_t> calls_ = 0;
  uint64_t checked_calls_ = 0;
  uint32_t stuck_s_ = 0;
  uint32_t waited_s_ = 0;  // Of those, for its machine.
  std::atomic<uint32_t> stalled_s_ = 0;
  std::jthread watcher_;
};

}  // namespace ringcheck::fleet

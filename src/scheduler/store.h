// What the scheduler needs from the job log.
//
// A scheduler holds a token: a number that its coordinator won by compare-and-swap, higher than every token
// before it. The terms of all its groups start with that token, so starting a group writes nothing. Every
// write below takes effect only if the token is still the newest.
//
// Calls return at once. `done` runs later, exactly once, on the scheduler's thread.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "scheduler/job.h"

namespace ringcheck {

enum class WriteFate : uint8_t {
  kSaved,
  kUnknown,  // It may or may not commit. The scheduler tries again.
  kDeposed,  // There is a newer token.
};

class SchedulerStore {
 public:
  using Done = std::function<void(WriteFate)>;
  virtual ~SchedulerStore() = default;

  // Create-if-absent, and deletes the job's note. kSaved means that the job has a result: this one, or an
  // earlier one.
  virtual void save_result(JobId job, const JobResult& result, Done done) = 0;

  // Keeps the violation and trace of `result` for a job that goes on, unless it has one as short. Should the
  // job then end with no violation of its own, it gets this one.
  virtual void save_early_trace(JobId job, const JobResult& result, Done done) = 0;

  // Replaces a few bytes that the next scheduler gets with the job. No effect on a job that has a result.
  // A write of unknown fate never commits after a later one.
  virtual void save_note(JobId job, const std::string& note, Done done) = 0;

  // Replaces the list of registered workers: about 150 bytes a worker, once a second or for a drain.
  virtual void save_roster(const std::string& roster, Done done) = 0;
};

struct StoredJob {
  JobSpec spec;
  std::string note;  // Empty if none was saved.
};

// What a scheduler starts from, read after its token was won.
struct StoredFleet {
  uint32_t token = 0;
  std::vector<StoredJob> jobs;  // Those without a result.
  std::string roster;           // Empty if none was saved.
  RevokedWorkers revoked;
};

}  // namespace ringcheck

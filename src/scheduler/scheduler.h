// Hands out groups of workers to jobs, mends them, and saves results. docs/design/scheduler.md gives the
// rules.
//
// A deterministic state machine with no threads, sockets or clock of its own. It never decides what a search
// finds, so a wrong decision here costs only time. Not thread-safe.
#pragma once

#include <unordered_map>

#include "scheduler/saver.h"

namespace ringcheck::fleet {

// The host sends the Beats, and calls tick() every 10 to 100 ms.
class Scheduler {
 public:
  Scheduler(StoredFleet stored, SchedulerStore& store, SchedulerHost& host, SchedulerOptions options = {});

  void receive(LinkId link, FromWorker message);
  void closed(LinkId link);
  // Notes, for status() only, that a worker of another build has knocked.
  void other_build(const std::string& name);
  void tick();

  // Once a write has met a newer token. The host should then destroy the scheduler and close its links.
  bool deposed() const { return saver_.deposed(); }

  // Hands over a job that is saved and has no result. Repeating it is harmless, also after the job has ended.
  // With a later attempt, it runs again.
  void add(JobSpec spec);
  // The jobs up to this one are saved, though some may be handed over only later.
  void expect_up_to(JobId id) { state_.last_job = std::max(state_.last_job, id); }
  // Stops the job and saves `incomplete`, unless a result is already on its way. One that has found a
  // violation goes on until that has its trace. Repeating it is harmless.
  void cancel(JobId id, const std::string& reason);
  // Moves all work off the worker of this name and gives it no more, or ends that. False if there is none.
  bool drain(const std::string& name, bool draining);
  // Straight after a drain() that gave true: whether the next scheduler would know of it.
  bool drain_is_saved(const std::string& name) const;
  // Gives all the workers that are revoked by now. See revoking.h for this and the next two.
  void revoke(RevokedWorkers revoked);
  std::set<WorkerIdentity> identify(const std::set<std::string>& names_or_ids) const;

  std::optional<JobStatus> status(JobId id) const;
  FleetStatus status() const;

 private:
  void read_clock();
  WorkerEntry* worker_on(LinkId link);
  void check_cancel(JobEntry& job);
  void plan();

  State state_;
  Saver saver_;
  std::unordered_map<LinkId, std::string> names_;
  int64_t planned_ms_ = state_.now_ms;
};

}  // namespace ringcheck::fleet

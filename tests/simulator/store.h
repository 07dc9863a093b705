// The job store and the election, as scheduler/store.h promises them. It stands for etcd and the
// coordinators' code around it, which the tests on real processes cover.
#pragma once

#include <map>
#include <set>

#include "scheduler/store.h"
#include "simulator/world.h"

namespace ringcheck::simulator {

struct Cluster;

class Store {
 public:
  explicit Store(Cluster& cluster) : cluster_(cluster) {}

  // Retries until the job is stored. The scheduler then hears of it, perhaps twice.
  void submit(const JobSpec& job);

  // Elects a scheduler if the last one's lease has run out.
  void tick();
  // Elects one now, whatever the last one is doing.
  void elect();
  // For that long there is no majority.
  void suspend(uint64_t time_us);
  // Voids each `safe` that names this id, now or later. The scheduler hears of both at the next tick.
  void revoke(const std::string& id);

  // Each takes effect later, if `token` is then the newest, and tells `done` later still or, if the fate is
  // unknown, perhaps before.
  void save_result(uint32_t token, JobId job, const JobResult& result, const SchedulerStore::Done& done);
  void save_early_trace(uint32_t token, JobId job, const SchedulerStore::Done& done);
  void save_note(uint32_t token, JobId job, const std::string& note, const SchedulerStore::Done& done);
  void save_roster(uint32_t token, const std::string& roster, const SchedulerStore::Done& done);

 private:
  bool available() const;
  void void_if_revoked(JobId job);
  void write(uint32_t token, const Action& commit, const SchedulerStore::Done& done);

  Cluster& cluster_;
  uint32_t token_ = 0;
  std::map<JobId, StoredJob> unfinished_;
  std::map<JobId, uint32_t> has_early_trace_;  // The token of the last scheduler to have one.
  std::set<JobId> early_traces_;
  std::map<JobId, JobResult> safe_;
  RevokedWorkers revoked_;
  uint64_t notes_sent_ = 0;
  std::map<JobId, uint64_t> last_notes_;  // The number of each job's saved one.
  std::string roster_;
  uint64_t lease_end_us_ = 0;
  uint64_t suspended_until_us_ = 0;
};

}  // namespace ringcheck::simulator

// Elects the scheduler, runs it while this coordinator holds the token, and feeds it from the job log.
//
// A coordinator claims the next token when its etcd leads and the holder has not been seen scheduling for a
// while. Only etcd's leader claims, so two coordinators that cannot see each other do not take turns. Any
// also claims if more workers reach it alone than reach the holder. The
// holder gives up when it loses its majority, which sends its workers to look for a new one. Timing decides
// only who tries: the token in every write is what keeps a deposed scheduler out.
//
// Thread-safe.
#pragma once

#include <atomic>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <thread>

#include "coordinator/gate/peers.h"
#include "coordinator/leader/job_feed.h"
#include "coordinator/leader/scheduler_writes.h"
#include "coordinator/leader/worker_census.h"
#include "coordinator/store/job_store.h"
#include "scheduler/fleet.h"

namespace ringcheck::coordinator {

class Leadership {
 public:
  Leadership(int index, std::string list_key, const FleetOptions& options, const EtcdClient& etcd,
             JobLog& log, JobStore& store, const Peers& peers, PeerPort& port);
  ~Leadership();

  void start();

  // The token under which this coordinator schedules, or is about to; else 0.
  uint32_t token() const { return token_; }

  // The coordinator that is scheduling now, as far as this one can tell.
  std::optional<int> leader() const;

  // Puts a question to the scheduler, wherever it runs. Nothing, if there is none in reach.
  //   {"ask": "jobs", "terse"}                   {ID: JobStatus without levels, or any figures if all are 0}
  //   {"ask": "job", "job": N}                   JobStatus, or null
  //   {"ask": "workers"}                         FleetStatus without jobs
  //   {"ask": "states"}                          {STATE: how many workers are in it}
  //   {"ask": "identify", "workers"}             {"identities": [[name, id, former]]}, by
  //   scheduler/revoking.h
  //   {"ask": "serial"}                          {"serial": where the orders to drain stand now}
  //   {"ask": "drain", "workers", "draining",    {"unknown": names, "saved": whether the rest would outlast
  //    "serial"}                                 it}, or {} if an election or a contrary order came since
  std::optional<nlohmann::json> ask(const nlohmann::json& question);

 private:
  void run(const std::stop_token& stop);
  bool should_claim(const Tenure& tenure);
  bool reaches_more_workers();
  void take_office(const Tenure& tenure);
  void leave_office();
  void feed();
  void try_unreadable();
  bool is_overtaken(const nlohmann::json& order) const;
  nlohmann::json answer(const nlohmann::json& question);

  // Runs `call` on the scheduler's thread, and waits for it.
  template <typename Call>
  auto on_fleet(Call call);

  const int index_;
  const uint64_t process_;
  const std::string list_key_;
  const EtcdClient& etcd_;
  JobLog& log_;
  JobStore& store_;
  const Peers& peers_;
  PeerPort& port_;

  std::unique_ptr<boost::asio::io_context> io_;
  Fleet fleet_;
  std::atomic<uint32_t> token_ = 0;

  // The scheduler's thread alone uses these.
  uint64_t orders_ = 0;
  std::map<std::pair<std::string, bool>, uint64_t> last_orders_;  // By worker and `draining`.

  // The election's thread alone uses these.
  std::unique_ptr<SchedulerWrites> writes_;
  JobFeed feed_;
  std::set<JobId> cancels_fed_;
  RevokedWorkers revoked_fed_;
  std::set<JobId> unreadable_;  // Unfinished jobs that the scheduler lacks, for want of their text.
  Clock::time_point unreadable_tried_at_;
  uint32_t watched_token_ = 0;
  Clock::time_point holder_seen_at_;
  WorkerCensus census_;

  std::jthread fleet_thread_;
  std::jthread election_thread_;
};

}  // namespace ringcheck::coordinator

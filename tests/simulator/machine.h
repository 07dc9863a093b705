// A machine that runs a real Worker, as worker/process.cc and worker/uplink.cc do.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "simulator/disk.h"
#include "simulator/network.h"
#include "support/meddled_model.h"
#include "support/memory_scratch.h"
#include "worker/worker.h"

namespace ringcheck::simulator {

struct Cluster;

class Machine final : fleet::WorkerHost {
 public:
  Machine(Cluster& cluster, Node node);

  bool up() const { return worker_.has_value(); }
  // Runs nothing and holds no logs.
  bool clean() const {
    return !up() || (worker_->idle() && disk.list().empty() && overflow.quota.used_bytes() == 0);
  }

  WorkerIdentity identity() const {
    return fleet::identity_of(fleet::Hello{.name = name, .secret = secret()});
  }

  // Does nothing if it is up. `crashed_in` is as in fleet::Hello.
  void boot(std::vector<JobId> crashed_in = {});
  // The process dies, and the kernel closes its connections.
  void crash() { stop(false); }
  // As on SIGINT.
  void stop_in_order();
  // As on SIGTERM: it ends when the scheduler closes its link.
  void give_notice();
  // The search waits for its disk.
  void stall(uint64_t time_us);
  void cut_power();
  // Stops the whole process or, if `search_only`, all but the thread that talks to the coordinators.
  void pause(uint64_t time_us, bool search_only);
  void reset_uplinks();
  void reset_link_to(const Machine& peer);
  // The timer of the thread that talks to the coordinators.
  void tick_uplinks();

  const Node node;
  std::string name;  // Change it only while the worker is down.
  Disk disk;
  MemoryScratch overflow;
  uint32_t slowness = 1;
  std::optional<Flip> flip;  // It strikes the next batch of a search.
  uint32_t folders = 0;      // Raise it only while the worker is down.

 private:
  struct Uplink {
    std::shared_ptr<Connection> connection;
    uint64_t heard_us = 0;
  };

  std::string secret() const { return name + "/" + std::to_string(folders); }
  void stop(bool silently);
  void wake_at(uint64_t time_us);
  void work();
  void dial(class Coordinator& coordinator);
  void hear(uint32_t token, fleet::LinkId link, const std::optional<Connection::Frame>& frame);
  template <typename Task>
  void give(Task task);

  uint64_t now_us() override;
  uint64_t work_us() override;
  // The judge knows only the trace of the ordinary walk.
  std::optional<SearchOutcome> leap(const JobSpec&, std::span<const uint8_t>, uint64_t,
                                    const std::stop_token&) override {
    return {};
  }
  void send(fleet::LinkId link, fleet::FromWorker message) override;
  void send(const fleet::Peer& peer, const fleet::Envelope& envelope, Message message) override;
  std::vector<JobId> list_logs() override { return disk.list(); }
  std::unique_ptr<MemberDisk> open_logs(JobId job) override;
  Scratch* scratch() override;
  void delete_logs(JobId job) override { disk.remove(job); }
  void offload(JobId job, Action task, Action then) override;
  fleet::Compiled compile(const JobSpec& job, std::stop_token stop) override;
  JobResult replay(const JobSpec& job, const SearchOutcome& found, double seconds,
                   std::stop_token stop) override;
  void entering(std::optional<JobId> /*job*/) override {}
  void log(const std::string& line) override;

  Cluster& cluster_;
  World& world_;
  Thread thread_;
  fleet::WorkerId id_ = 0;
  uint64_t work_us_ = 0;
  uint64_t clock_us_ = 0;  // Runs ahead of the world's while it works.
  uint64_t wake_us_ = 0;
  uint64_t frozen_until_us_ = 0;
  uint64_t stalled_us_ = 0;
  uint64_t stalled_until_us_ = 0;
  bool handing_over_ = false;
  std::map<uint32_t, Uplink> uplinks_;  // By the coordinator's token.
  WorkerIdentity identity_;
  fleet::LinkId spoken_link_ = 0;
  uint64_t spoken_us_ = 0;
  std::optional<fleet::Worker> worker_;
};

}  // namespace ringcheck::simulator

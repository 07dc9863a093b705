// One coordinator's part in the start gate (gate.h): it obeys orders for its own etcd, and on coordinator 0
// it also runs the rounds. Thread-safe.
#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "coordinator/etcd/etcd_client.h"
#include "coordinator/etcd/etcd_process.h"
#include "coordinator/gate/gate.h"
#include "coordinator/gate/peers.h"

namespace ringcheck::coordinator {

class Gatekeeper {
 public:
  Gatekeeper(const Folder& folder, EtcdProcess& process, const EtcdClient& etcd, PeerPort& port);

  void run_rounds(const Peers& peers);

  // Stops etcd, and has its disk count as damaged until the others have refilled it. It does nothing unless
  // both of them are ready, and so have read the whole job log from their own disks.
  void condemn_disk(int index, const Peers& peers);

  GateObstacle obstacle() const { return obstacle_; }

 private:
  GateReport obey(const GateOrder& order);
  void stop_etcd();
  void start_etcd(const GateOrder& order);
  void change_leader_and_write(int partner) const;
  void run_round();

  const Folder& folder_;
  EtcdProcess& process_;
  const EtcdClient& etcd_;
  PeerPort& port_;

  std::mutex mutex_;
  GateReport self_;
  bool condemned_ = false;
  Clock::time_point started_at_;

  std::atomic<GateObstacle> obstacle_ = GateObstacle::kNone;
  std::jthread sequencer_;
};

}  // namespace ringcheck::coordinator

// One coordinator's part in the start gate (gate.h): it starts its own etcd, by itself or on orders, and on
// coordinator 0 it also runs the rounds.
//
// A member whose log is exactly as etcd left it has merely been away, which Raft allows, so it needs no
// round. Its proof is a reading of the log, taken when etcd ended and kept in memory, where no backup can
// bring an older one back. A coordinator that stops cleanly leaves the proof with one peer as a receipt, and
// its next process takes it away again. No process obeys a stop, and so none starts etcd, until it has taken
// the receipt or heard from both peers that there is none. So a receipt never outlives the log that it
// describes. With a copy at each peer it could: a member that rejoins one of them cannot tell the other. A
// cold round relies on its third member to stay down, so its stop voids the proof.
//
// Thread-safe.
#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "coordinator/etcd/etcd_client.h"
#include "coordinator/etcd/etcd_process.h"
#include "coordinator/etcd/high_water.h"
#include "coordinator/gate/peers.h"

namespace ringcheck::coordinator {

class Gatekeeper {
 public:
  Gatekeeper(int index, const Folder& folder, EtcdProcess& process, const EtcdClient& etcd,
             HighWater& high_water, const Peers& peers, PeerPort& port);

  void start();

  // Stops etcd for good, and leaves a receipt if it can.
  void stop_cleanly();

  // Call it whenever this coordinator fails to sync. If that goes on while its etcd follows Raft and both
  // others are ready, its database is beyond repair: etcd is stopped, and the disk counts as damaged.
  void note_failed_sync();

  GateObstacle obstacle() const { return obstacle_; }
  bool disk_lost() const { return disk_lost_; }

 private:
  void look_after_etcd();
  void collect_receipt();
  void keep_proof();
  WalReport read_disk();

  GateReport obey(const GateOrder& order);
  void stop_etcd(bool keeps_proof);
  void start_on_order(const GateOrder& order);
  void start_etcd(const char* why, std::optional<uint64_t> seed = {});
  void change_leader_and_write(int partner) const;

  void run_rounds(const std::stop_token& stop);
  void run_round();

  const int index_;
  const Folder& folder_;
  EtcdProcess& process_;
  const EtcdClient& etcd_;
  HighWater& high_water_;
  const Peers& peers_;
  PeerPort& port_;

  std::timed_mutex mutex_;
  GateReport self_;
  std::optional<WalReport> proof_;
  std::array<bool, kCoordinatorCount> asked_for_receipt_{};
  bool no_receipt_is_left_ = false;
  bool condemned_ = false;
  Clock::time_point started_at_;

  // Only the caller of note_failed_sync() uses these.
  Clock::time_point failed_at_;
  uint64_t applied_ = 0;
  int strikes_ = 0;
  int strikes_allowed_ = 5;

  std::atomic<GateObstacle> obstacle_ = GateObstacle::kNone;
  std::atomic<bool> disk_lost_ = false;
  std::jthread keeper_;
  std::jthread sequencer_;
};

}  // namespace ringcheck::coordinator

// One coordinator's part in the start gate (gate.h): it starts its own etcd, by itself or on orders, and on
// coordinator 0 it also runs the rounds.
//
// A member whose log is exactly as etcd left it has merely been away, which Raft allows, so it needs no
// round. Its proof is a reading of the log, taken when etcd ended and kept in memory, where no backup can
// bring an older one back. A coordinator that stops cleanly while a peer is away leaves the proof with
// the other as a receipt, and its next process takes it away again. It starts no etcd before it has taken the
// receipt, or knows that there is none: from both peers, or from its disk and the operator's word (rejoin.h).
// So a receipt never outlives the log that it describes. With a copy at each peer it could: a member that
// rejoins one of them cannot tell the other. A cold round relies on its third member to stay down, so its
// stop voids the proof and the word. Workers can give that word too (tether.h).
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
#include "coordinator/gate/tether_keeper.h"
#include "coordinator/gate/wal.h"
#include "coordinator/gate/witness.h"

namespace ringcheck::coordinator {

class Gatekeeper {
 public:
  // As in store/stored_history.h.
  struct JobLogReader {
    std::function<History(LogPosition vouched)> read_stopped;
    std::function<bool(LogPosition)> running_lacks;
  };

  Gatekeeper(int index, const Folder& folder, const std::filesystem::path& credentials, EtcdProcess& process,
             const EtcdClient& etcd, HighWater& high_water, const Peers& peers, PeerPort& port,
             TetherKeeper& tethers, JobLogReader job_log);

  void start();

  // Stops etcd for good, and leaves a receipt if it can.
  void stop_cleanly();

  // Call it whenever this coordinator fails to sync. If that goes on while its etcd follows Raft and both
  // others are ready, its database is beyond repair: etcd is stopped, and the disk counts as damaged.
  void note_failed_sync();

  // A worker or a client has seen more of the job log than the disks hold. Stops etcd, and notes that on the
  // disk. No round starts it again, other than a restore.
  void note_outlived(LogPosition missed);

  // The gate's part of this coordinator's status.
  PeerStatus status() const;

 private:
  void look_after_etcd();
  void stop_if_stranded();
  void take_operators_word();
  void take_workers_word();
  void collect_receipt();
  void keep_proof();
  bool reaches_mark(const WalReport& log) const;
  void hear_rejoin();
  std::string rejoin_refusal(RejoinBar bar) const;
  void take_restore_word(Standing& standing, int64_t restored_ms);
  void answer_restore();
  WalReport read_log(const HighWaterMark& mark);
  WalReport read_disk();
  void amend(const std::function<void(Standing&)>& change);
  void show(const HighWaterMark& mark);
  void leave_receipt();

  GateReport obey(const GateOrder& order);
  void survey_etcd();
  void retry_if_shut_for_long();
  WalReport stop_etcd(bool keeps_proof);
  const History& read_job_log(const WalReport& log, bool is_lost);
  void name_last_entries(const WalReport& log, bool is_lost);
  void compare(const WalReport& log, const std::vector<LogPosition>& wanted, bool is_lost);
  void warn_of_lost_mark();
  void give_way(const GateOrder& order);
  void move_data_to(const std::filesystem::path& aside);
  void rebuild(const GateOrder& order);
  void read_words();
  bool has_new_keys() const;
  void spend_founding_words();
  void start_on_order(const GateOrder& order);
  void start_etcd(const char* why, Standing standing, const GateOrder& order = {});

  void run_rounds(const std::stop_token& stop);
  void run_round(const std::stop_token& stop);

  const int index_;
  const Folder& folder_;
  const std::filesystem::path new_keys_file_;
  EtcdProcess& process_;
  const EtcdClient& etcd_;
  HighWater& high_water_;
  const Peers& peers_;
  PeerPort& port_;
  TetherKeeper& tethers_;
  const JobLogReader job_log_;
  Witness witness_;

  std::timed_mutex mutex_;
  GateReport self_;
  std::optional<WalReport> proof_;
  std::optional<WalReport> word_;  // The log that the operator has vouched for, until a witness appears.
  std::optional<int64_t> taken_word_ms_;  // Of the `restore` that this member's etcd runs under.
  std::array<bool, kCoordinatorCount> asked_for_receipt_{};
  bool no_receipt_is_left_ = false;
  bool benched_ = false;   // As on the disk, which may have refused the note.
  bool is_unfit_ = false;  // For a start on the workers' word.
  bool condemned_ = false;
  bool has_given_way_ = false;
  std::optional<std::pair<WalReport, History>> history_;  // A gate that stays shut asks again and again.
  std::string unreadable_;                      // Why the log could not be read the last time, if so.
  const std::optional<int64_t> early_word_ms_;  // Of a `restore` that was given before this process started.
  const Clock::time_point born_at_ = Clock::now();
  Clock::time_point started_at_;
  Clock::time_point shut_since_;
  Clock::time_point stranded_since_;

  // Only the caller of note_failed_sync() uses these.
  Clock::time_point failed_at_;
  uint64_t applied_ = 0;
  int strikes_ = 0;
  int strikes_allowed_ = 5;

  Duration stop_timeout_;  // Only the thread of the rounds uses it.

  mutable std::mutex status_mutex_;  // Never held while the disk is awaited.
  PeerStatus status_;
  std::atomic<bool> unwritable_ = false;
  std::atomic<bool> disk_lost_ = false;
  std::jthread keeper_;
  std::jthread sequencer_;
};

}  // namespace ringcheck::coordinator

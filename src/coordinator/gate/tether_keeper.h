// Carries out the rules of tether.h for one coordinator: it hears the workers, cuts etcd's pipes, and keeps
// the notes in the data folder, so that they are as old as the log beside them.
//
// hear() and view() are thread-safe, and never wait for the disk. Only one thread at a time may make the
// other calls, which throw std::system_error.
#pragma once

#include <mutex>
#include <thread>
#include <vector>

#include "coordinator/etcd/etcd_client.h"
#include "coordinator/gate/peers.h"

namespace ringcheck::coordinator {

class TetherKeeper {
 public:
  TetherKeeper(int index, const Folder& folder, const EtcdClient& etcd, const Peers& peers, PeerPort& port);

  void start();

  void hear(const fleet::Testimony& worker);
  TetherView view() const;
  fleet::TetherEnds ended() const { return view().notes.ended; }

  // Call it often. What the disk refuses is tried again.
  void advance();

  // Call it once etcd has ended for good.
  void tie_at_stop(int partner);

  // Whether etcd may start on the workers' word, as vouched_tether() has it. If so, the tether is in place.
  bool take_workers_word(const std::function<bool(int peer)>& disk_is_fit);

  // Ends the tether without asking anyone. Only a round or the operator can make that safe.
  void untie();

  Tether on_disk() const { return load().tether; }

 private:
  TetherScene scene();
  TetherNotes load() const;
  void save(const TetherNotes& notes);
  void adopt(const TetherNotes& notes);
  void catch_up();

  const int index_;
  const std::filesystem::path path_;
  const EtcdClient& etcd_;
  const Peers& peers_;
  PeerPort& port_;
  TetherNotes saved_;
  std::vector<fleet::Testimony> in_reach_;  // Of the last scene.

  mutable std::mutex mutex_;
  TetherView view_;
  int64_t proven_ = 0;  // The last tether under which this member has caught up.
  std::vector<std::pair<fleet::Testimony, Clock::time_point>> workers_;  // Sorted by folder.
  std::jthread thread_;
};

}  // namespace ringcheck::coordinator

// Notes how far each member's log has been seen to go, so that this disk can expose an older image of theirs.
//
// etcd answers only once it has caught up. What it has applied by then is committed and in its own log on
// disk, so no crash can make that log shorter. The notes lag by under a second. A file that is lost or cannot
// be written accuses nobody, and stops nothing. Thread-safe.
#pragma once

#include <mutex>
#include <thread>

#include "coordinator/etcd/etcd_client.h"
#include "coordinator/gate/peers.h"

namespace ringcheck::coordinator {

class Witness {
 public:
  Witness(int index, const Folder& folder, const EtcdClient& etcd, const Peers& peers);

  void start();

  // Deletes the notes, and makes no more. Throws std::system_error.
  void retire();

  Sighting own() const;  // By this process; empty until its etcd has answered.
  Sightings seen() const;

 private:
  void look_at_own_etcd();
  void note();

  const int index_;
  const std::filesystem::path path_;
  const EtcdClient& etcd_;
  const Peers& peers_;

  mutable std::mutex mutex_;  // Never held while the disk is awaited.
  Sighting own_;
  Sightings seen_{};
  std::jthread thread_;
};

}  // namespace ringcheck::coordinator

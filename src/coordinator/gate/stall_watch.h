// Finds that this coordinator's disk or etcd hangs, so that its peers can count it as away. That is always
// safe, since a partition looks the same to them. Thread-safe.
#pragma once

#include <atomic>
#include <thread>

#include "coordinator/etcd/etcd_client.h"
#include "coordinator/etcd/etcd_process.h"

namespace ringcheck::coordinator {

enum class Stall : uint8_t { kNone, kEtcd, kDisk };

class StallWatch {
 public:
  StallWatch(const Folder& folder, const EtcdProcess& process, const EtcdClient& etcd);

  // It never waits.
  Stall stall() const;

 private:
  void watch_disk(const std::stop_token& stop, int file);
  void watch_etcd(const std::stop_token& stop, const EtcdProcess& process, const EtcdClient& etcd);

  std::atomic<Clock::time_point> writing_since_ = Clock::time_point::max();
  std::atomic<int> unanswered_ = 0;
  std::jthread disk_watcher_;
  std::jthread etcd_watcher_;
};

}  // namespace ringcheck::coordinator

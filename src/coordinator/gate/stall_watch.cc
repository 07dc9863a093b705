#include "coordinator/gate/stall_watch.h"

#include <sys/stat.h>
#include <unistd.h>

namespace ringcheck::coordinator {
namespace {

constexpr Duration kStallProbeGap = 500ms;
constexpr Duration kLongestWrite = 6s;
constexpr Duration kLongestAnswer = 2500ms;
constexpr int kMostUnanswered = 1;

}  // namespace

StallWatch::StallWatch(const Folder& folder, const EtcdProcess& process, const EtcdClient& etcd)
    : disk_watcher_([this, &folder](const std::stop_token& stop) { watch_disk(stop, folder.sockets_fd()); }),
      etcd_watcher_(
          [this, &process, &etcd](const std::stop_token& stop) { watch_etcd(stop, process, etcd); }) {}

Stall StallWatch::stall() const {
  if (writing_since_.load() < Clock::now() - kLongestWrite) return Stall::kDisk;
  return unanswered_ > kMostUnanswered ? Stall::kEtcd : Stall::kNone;
}

// A write that fails is no stall.
void StallWatch::watch_disk(const std::stop_token& stop, int file) {
  while (rest(stop, 2 * kStallProbeGap)) {
    writing_since_ = Clock::now();
    futimens(file, nullptr);
    fsync(file);
    writing_since_ = Clock::time_point::max();
  }
}

// etcd answers no client until it has first seen a majority, so only silence after an answer counts.
void StallWatch::watch_etcd(const std::stop_token& stop, const EtcdProcess& process, const EtcdClient& etcd) {
  for (uint64_t answered_in = 0; rest(stop, kStallProbeGap);) {
    const uint64_t start = process.starts();
    try {
      etcd.status(kLongestAnswer);
      answered_in = start;
      unanswered_ = 0;
    } catch (const EtcdError&) {
      unanswered_ = process.running() && answered_in == process.starts() ? unanswered_ + 1 : 0;
    }
  }
}

}  // namespace ringcheck::coordinator

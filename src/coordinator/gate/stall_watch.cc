#include "coordinator/gate/stall_watch.h"

#include <sys/stat.h>
#include <unistd.h>

namespace ringcheck::coordinator {
namespace {

constexpr Duration kStallProbeGap = 500ms;
constexpr Duration kLongestWrite = 6s;
constexpr Duration kLongestAnswer = 2500ms;
constexpr Duration kLongestOpening = 30s;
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

// etcd answers no client until it has first seen a majority. Until then it must answer on its peers' socket,
// once it has opened its data.
void StallWatch::watch_etcd(const std::stop_token& stop, const EtcdProcess& process, const EtcdClient& etcd) {
  const auto is_overdue = [&] {
    const Clock::time_point heard_at = etcd.heard_at();
    return heard_at > process.started_at() || (Clock::now() - process.started_at() > kLongestOpening &&
                                               !process.names_all_members(kLongestAnswer));
  };
  while (rest(stop, kStallProbeGap)) {
    try {
      etcd.status(kLongestAnswer);
      unanswered_ = 0;
    } catch (const EtcdError&) {
      unanswered_ = process.running() && is_overdue() ? unanswered_ + 1 : 0;
    }
  }
}

}  // namespace ringcheck::coordinator

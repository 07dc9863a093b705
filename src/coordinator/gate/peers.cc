#include "coordinator/gate/peers.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

namespace ringcheck::coordinator {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PeerStatus, reachable, running, ready, token, obstacle)

const char* PeerStatus::state() const {
  if (!reachable) return "unreachable";
  if (!running) return "at the gate";
  return ready ? "ready" : "catching up";
}

void Peers::start(std::function<PeerStatus()> own_status) {
  own_status_ = std::move(own_status);
  port_.handle("status", [this](const nlohmann::json&) { return own_status_(); });
  for (int member = 0; member < kCoordinatorCount; ++member) {
    if (member == index_) continue;
    watchers_.emplace_back([this, member](const std::stop_token& stop) { watch(stop, member); });
  }
}

void Peers::watch(const std::stop_token& stop, int member) {
  PeerStatus status;
  do {
    const auto answer = port_.call(member, "status", nullptr, 1500ms);
    const std::string_view before = status.state();
    status = answer ? answer->get<PeerStatus>() : PeerStatus();
    if (before != status.state()) spdlog::info("coordinator {} is {}", member, status.state());
    const std::lock_guard lock(mutex_);
    statuses_.at(member) = status;
  } while (rest(stop, status.ready ? 200ms : 50ms));
}

PeerStatus Peers::status(int member) const {
  if (member == index_) return own_status_();
  const std::lock_guard lock(mutex_);
  return statuses_.at(member);
}

bool Peers::majority_runs() const {
  return status(index_).running && (status((index_ + 1) % kCoordinatorCount).running ||
                                    status((index_ + 2) % kCoordinatorCount).running);
}

std::string Peers::problem() const {
  std::vector<std::string> missing;
  bool someone_waits = false;
  for (int member = 0; member < kCoordinatorCount; ++member) {
    const PeerStatus peer = status(member);
    if (peer.reachable && peer.running) continue;
    const CoordinatorAddress address = port_.address(member);
    missing.push_back(fmt::format("coordinator {} ({}:{}) {}", member, address.host, address.api_port,
                                  peer.reachable ? "waits at the start gate" : "is unreachable"));
    someone_waits = someone_waits || peer.reachable;
  }
  if (missing.empty()) {
    return fmt::format(
        "coordinator {} is in touch with the others but cannot write yet: it is catching up, an election is "
        "under way, or a disk has stalled",
        index_);
  }

  const char* advice =
      someone_waits ? "; a restarted coordinator counts only once all three are in touch" : "";
  if (status(0).obstacle == GateObstacle::kMixedClusters) {
    advice = "; their folders come from different clusters, so empty the one that does not belong";
  } else if (status(0).obstacle == GateObstacle::kDamagedDisks) {
    advice = "; too many of their disks are damaged or empty to start safely, so see their logs";
  }
  return fmt::format("no majority of coordinators: {}{}", fmt::join(missing, ", and "), advice);
}

}  // namespace ringcheck::coordinator

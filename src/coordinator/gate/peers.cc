#include "coordinator/gate/peers.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "coordinator/gate/gate_json.h"
#include "net/secrets.h"

namespace ringcheck::coordinator {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PeerStatus, reachable, running, ready, token, obstacle,
                                                failing, disk_lost, folder)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(WalReport, disk, crc)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Receipt, ticket, log)

const char* PeerStatus::state() const {
  if (!reachable) return "unreachable";
  if (!running) return "at the gate";
  return ready ? "ready" : "catching up";
}

void Peers::start(std::function<PeerStatus()> own_status) {
  own_status_ = std::move(own_status);
  port_.handle("status", [this](const nlohmann::json& request) {
    if (request.is_null()) return nlohmann::json(own_status_());
    Receipt next = request.at("receipt");
    const std::lock_guard lock(mutex_);
    Receipt& kept = receipts_.at(request.at("from"));
    const WalReport taken = std::exchange(kept.log, next.ticket == kept.ticket ? next.log : WalReport());
    kept.ticket = net::random_id();
    return nlohmann::json{{"receipt", Receipt{kept.ticket, taken}}};
  });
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

std::optional<Receipt> Peers::swap_receipt(int member, const Receipt& next) const {
  const auto answer = port_.call(member, "status", {{"from", index_}, {"receipt", next}}, 500ms);
  return answer ? std::optional(answer->value("receipt", Receipt())) : std::nullopt;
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
  for (int member = 0; member < kCoordinatorCount; ++member) {
    const PeerStatus peer = status(member);
    if (peer.reachable && peer.running) continue;
    const CoordinatorAddress address = port_.address(member);
    missing.push_back(fmt::format("coordinator {} ({}:{}) {}", member, address.host, address.api_port,
                                  !peer.reachable ? "is unreachable"
                                  : peer.failing  ? "cannot start its etcd (see its log)"
                                                  : "waits at the start gate"));
  }
  if (missing.empty()) {
    return fmt::format(
        "coordinator {} is in touch with the others but cannot write yet: it is catching up, an election is "
        "under way, or a disk has stalled or is damaged",
        index_);
  }

  return fmt::format("no majority of coordinators: {}{}", fmt::join(missing, ", and "), advice());
}

std::string Peers::advice() const {
  const GateObstacle obstacle = status(0).obstacle;
  const bool two_lost = obstacle == GateObstacle::kTwoDisksLost;
  bool all_reachable = true;
  bool one_is_lost = false;
  std::vector<std::string> commands;
  for (int member = 0; member < kCoordinatorCount; ++member) {
    const PeerStatus peer = status(member);
    all_reachable = all_reachable && peer.reachable;
    one_is_lost = one_is_lost || peer.disk_lost;
    if (!peer.reachable || peer.running || peer.disk_lost || peer.folder.empty()) continue;
    commands.push_back(fmt::format("`ringcheck {} --dir {}` on {}", two_lost ? "restore" : "rejoin",
                                   peer.folder, address(member).host));
  }
  if (obstacle == GateObstacle::kMixedClusters) {
    return "; their folders come from different clusters, so empty the one that does not belong";
  }
  if (two_lost && commands.empty()) return "; all three disks are damaged or empty, so put a backup on one";
  if (two_lost) {
    return fmt::format(
        "; two disks are damaged or empty, so bring one back, or give up the jobs that only they held with "
        "{}",
        fmt::join(commands, " or "));
  }
  if (all_reachable) return "";
  if (one_is_lost || commands.empty()) return "; bring back or replace each one that is unreachable";
  return fmt::format(
      "; after a crash a coordinator cannot prove that its disk is current, so bring back the unreachable, "
      "or, if no backup was put in its place, run {}",
      fmt::join(commands, " and "));
}

}  // namespace ringcheck::coordinator

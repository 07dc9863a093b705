#include "coordinator/gate/gatekeeper.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "coordinator/gate/wal.h"
#include "net/secrets.h"

namespace ringcheck::coordinator {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DiskReport, cluster, term, index, damaged)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GateOrder, kind, member, ticket, partner, seed)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GateReport, ticket, running, leader, disk)

namespace {

constexpr int kFailuresForDamage = 2;
constexpr Duration kBarrierStepTimeout = 2s;

Duration timeout_for(const GateOrder& order) {
  if (order.kind == GateOrder::Kind::kSurvey) return 2s;
  return order.kind == GateOrder::Kind::kStop ? 20s : 10s;  // A stop reads up to 128 MB of log.
}

}  // namespace

Gatekeeper::Gatekeeper(const Folder& folder, EtcdProcess& process, const EtcdClient& etcd, PeerPort& port)
    : folder_(folder), process_(process), etcd_(etcd), port_(port), self_{.ticket = net::random_id()} {
  port_.handle("gate", [this](const nlohmann::json& order) { return obey(order.get<GateOrder>()); });
}

GateReport Gatekeeper::obey(const GateOrder& order) {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) throw std::runtime_error("an earlier order is still being carried out");
  if (self_.running && !process_.running()) self_ = {.ticket = net::random_id()};
  if (!order.applies_to(self_.ticket)) throw std::runtime_error("the ticket is out of date");

  if (order.kind == GateOrder::Kind::kStop) {
    stop_etcd();
  } else if (order.kind == GateOrder::Kind::kBarrier) {
    change_leader_and_write(order.partner);
  } else if (order.kind != GateOrder::Kind::kSurvey) {
    start_etcd(order);
  } else if (self_.running) {
    try {
      const EtcdStatus status = etcd_.status(200ms);
      self_.leader = status.leader;
      self_.disk.cluster = status.cluster;
    } catch (const EtcdError&) {
      self_.leader = false;  // etcd answers nothing until it has first seen a majority.
    }
  }
  return self_;
}

void Gatekeeper::stop_etcd() {
  process_.stop();
  self_ = {.ticket = net::random_id(), .disk = read_disk(folder_.data())};
  // What made etcd fail may have been put right, so the verdict on the disk lapses.
  if (Clock::now() - started_at_ > 90s) process_.forget_failures();
  if ((condemned_ || process_.failures() >= kFailuresForDamage) && !self_.disk.empty())
    self_.disk.damaged = true;
}

void Gatekeeper::condemn_disk(int index, const Peers& peers) {
  for (int member = 0; member < kCoordinatorCount; ++member) {
    if (member != index && !peers.status(member).ready) return;
  }
  const std::lock_guard lock(mutex_);
  if (!self_.running) return;
  condemned_ = true;
  process_.stop();
}

void Gatekeeper::start_etcd(const GateOrder& order) {
  if (self_.disk.damaged) {
    // Only a warm start names a damaged member, and by then both others hold all that this disk did.
    spdlog::warn("the job log on this disk is damaged; it moves to {}, and the others will refill it",
                 folder_.damaged_data().string());
    std::filesystem::remove_all(folder_.damaged_data());
    std::filesystem::rename(folder_.data(), folder_.damaged_data());
    process_.forget_failures();
    condemned_ = false;
  } else if (self_.disk.empty() && std::filesystem::exists(folder_.data())) {
    // etcd would take a log without entries for that of a member with no peers.
    std::filesystem::remove_all(folder_.data().string() + ".empty");
    std::filesystem::rename(folder_.data(), folder_.data().string() + ".empty");
  }
  const bool first = order.kind == GateOrder::Kind::kStartFirst;
  spdlog::info("the gate opens ({}); this disk's log ends at term {}, index {}",
               first ? "first" : (order.kind == GateOrder::Kind::kStartCold ? "cold" : "warm"),
               self_.disk.term, self_.disk.index);
  self_ = {.ticket = net::random_id(), .running = true, .disk = {.cluster = self_.disk.cluster}};
  started_at_ = Clock::now();
  process_.start(first ? std::optional(order.seed) : std::nullopt);
}

// A leader remembers how far the absent member's log went, and etcd panics if that member returns with less.
// A leader who was elected after the member stopped remembers nothing. The first write makes sure that the
// term read here is not that of a leader who has already been replaced.
void Gatekeeper::change_leader_and_write(int partner) const {
  etcd_.commit({}, kBarrierStepTimeout);
  const uint64_t term = etcd_.status(kBarrierStepTimeout).term;
  etcd_.hand_leadership_to(partner, kBarrierStepTimeout);
  if (etcd_.status(kBarrierStepTimeout).term <= term) throw EtcdError("the term did not rise");
  etcd_.commit({}, kBarrierStepTimeout);
}

void Gatekeeper::run_rounds(const Peers& peers) {
  sequencer_ = std::jthread([this, &peers](const std::stop_token& stop) {
    // Rounds slow down while they do not help, as when a member's disk is full.
    Duration pause = 20ms;
    while (rest(stop, pause)) {
      bool all_reachable = true;
      bool all_running = true;
      bool all_ready = true;
      for (int member = 0; member < kCoordinatorCount; ++member) {
        const PeerStatus status = peers.status(member);
        all_reachable = all_reachable && status.reachable;
        all_running = all_running && status.running;
        all_ready = all_ready && status.ready;
      }
      if (all_ready || !all_reachable) pause = 20ms;
      if (all_running || !all_reachable) continue;
      run_round();
      pause = std::min<Duration>(pause * 5 / 4, 3s);
    }
  });
}

void Gatekeeper::run_round() {
  GateRound round;
  while (const std::optional<GateOrder> order = round.order()) {
    const auto answer = port_.call(order->member, "gate", *order, timeout_for(*order));
    if (!answer) return;
    round.advance(answer->get<GateReport>());
  }
  if (obstacle_.exchange(round.obstacle()) == round.obstacle()) return;
  if (round.obstacle() == GateObstacle::kMixedClusters) {
    spdlog::error("the gate stays shut: the coordinators' folders come from different clusters");
  } else if (round.obstacle() == GateObstacle::kDamagedDisks) {
    spdlog::error("the gate stays shut: one disk is damaged, and another is damaged or empty");
  }
}

}  // namespace ringcheck::coordinator

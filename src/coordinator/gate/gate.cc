#include "coordinator/gate/gate.h"

#include <algorithm>
#include <tuple>

namespace ringcheck::coordinator {

using enum GateOrder::Kind;

GateRound::GateRound() : plan_{{kSurvey, 0}, {kSurvey, 1}, {kSurvey, 2}} {}

std::optional<GateOrder> GateRound::order() const {
  if (plan_.empty()) return std::nullopt;
  GateOrder order = plan_.front();
  order.ticket = members_.at(order.member).ticket;
  order.restored_ms = std::max(order.restored_ms, last_restore_ms());
  return order;
}

void GateRound::advance(const GateReport& report) {
  members_.at(plan_.front().member) = report;
  plan_.erase(plan_.begin());
  if (clusters_are_mixed()) {
    obstacle_ = GateObstacle::kMixedClusters;
    plan_.clear();
  } else if (plan_.empty() && phase_ == Phase::kSurvey) {
    plan_after_survey();
  } else if (plan_.empty() && phase_ == Phase::kCompare) {
    plan_cold_start();
  }
}

int64_t GateRound::last_restore_ms() const {
  return std::max({members_[0].disk.restored_ms, members_[1].disk.restored_ms, members_[2].disk.restored_ms});
}

bool GateRound::clusters_are_mixed() const {
  const uint64_t cluster =
      std::max({members_[0].disk.cluster, members_[1].disk.cluster, members_[2].disk.cluster});
  return std::ranges::any_of(
      members_, [&](const GateReport& one) { return one.disk.cluster != 0 && one.disk.cluster != cluster; });
}

void GateRound::plan_after_survey() {
  const auto running = std::ranges::count_if(members_, &GateReport::running);
  if (running < 2) {
    phase_ = Phase::kCompare;
    plan_ = {{kStop, 0}, {kStop, 1}, {kStop, 2}};
    return;
  }
  phase_ = Phase::kLast;
  if (running == kCoordinatorCount) return;

  const int absent = std::ranges::find(members_, false, &GateReport::running) - members_.begin();
  int leader = (absent + 1) % kCoordinatorCount;
  int partner = (absent + 2) % kCoordinatorCount;
  if (!members_.at(leader).leader) std::swap(leader, partner);
  if (!members_.at(leader).leader) {
    obstacle_ = GateObstacle::kNoLeaderYet;
    return;
  }
  plan_ = {{.kind = kStop, .member = absent, .warm = true},
           {.kind = kBarrier, .member = leader, .partner = partner},
           {kStartWarm, absent}};
}

// A member counts as failing until it is started again, though its last failure may have been by chance, as
// when an empty member starts before its partner listens. So if both are failing, a ticket, which is random,
// decides.
int GateRound::choose_partner(int preferred, int other) const {
  if (!members_.at(preferred).failing) return preferred;
  return members_.at(other).failing && members_[0].ticket % 2 == 0 ? preferred : other;
}

void GateRound::plan_cold_start() {
  phase_ = Phase::kLast;
  const auto disk = [&](int member) { return members_.at(member).disk; };
  const auto failing = [&](int member) { return members_.at(member).failing; };
  const auto lost = [&](int member) {
    return disk(member).damaged || disk(member).empty() || disk(member).restored_ms < last_restore_ms();
  };
  std::array<int, kCoordinatorCount> ranking = {0, 1, 2};
  std::ranges::sort(ranking, std::greater(), [&](int member) {
    return std::tuple(!lost(member), disk(member).term, disk(member).index, !failing(member), -member);
  });
  const auto [best, second, worst] = ranking;
  const bool others_are_empty = disk(second).empty() && disk(worst).empty();

  if (others_are_empty && disk(best).empty()) {
    for (const int member : ranking) {
      plan_.push_back({.kind = kStartFirst, .member = member, .seed = members_[0].ticket});
    }
  } else if (!lost(second)) {
    plan_ = {{kStartCold, best}, {kStartCold, disk(worst).damaged ? second : choose_partner(second, worst)}};
  } else if (others_are_empty && !lost(best) && disk(best).term == 1) {
    plan_ = {{kStartCold, best}, {kStartCold, second}};  // A first round was cut short: no leader has term 1.
  } else {
    plan_restore();
  }
}

void GateRound::plan_restore() {
  const auto* source = std::ranges::find_if(members_, [](const GateReport& one) {
    return one.restore_ms != 0 && !one.disk.damaged && !one.disk.empty();
  });
  if (source == members_.end()) {
    obstacle_ = GateObstacle::kTwoDisksLost;
    return;
  }
  const int member = static_cast<int>(source - members_.begin());
  const int partner = choose_partner((member + 1) % kCoordinatorCount, (member + 2) % kCoordinatorCount);
  const int64_t restored_ms = std::max(source->restore_ms, last_restore_ms() + 1);
  plan_ = {{.kind = kStartRestore, .member = member, .restored_ms = restored_ms},
           {.kind = kStartCold, .member = partner, .restored_ms = restored_ms}};
}

}  // namespace ringcheck::coordinator

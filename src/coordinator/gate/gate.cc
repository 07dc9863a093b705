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
  plan_ = {{kStop, absent}, {.kind = kBarrier, .member = leader, .partner = partner}, {kStartWarm, absent}};
}

void GateRound::plan_cold_start() {
  phase_ = Phase::kLast;
  std::array<int, kCoordinatorCount> ranking = {0, 1, 2};
  const auto disk = [&](int member) { return members_.at(member).disk; };
  std::ranges::sort(ranking, std::greater(), [&](int member) {
    return std::tuple(!disk(member).damaged, disk(member).term, disk(member).index, -member);
  });
  const auto [best, second, worst] = ranking;

  if (disk(worst).damaged && (disk(second).damaged || disk(second).empty())) {
    // The only copy of a job may be on a damaged disk, which an operator can perhaps still save.
    obstacle_ = GateObstacle::kDamagedDisks;
  } else if (disk(best).empty()) {
    for (const int member : ranking) {
      plan_.push_back({.kind = kStartFirst, .member = member, .seed = members_[0].ticket});
    }
  } else {
    plan_ = {{kStartCold, best}, {kStartCold, second}};
  }
}

}  // namespace ringcheck::coordinator

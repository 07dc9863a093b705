#include "coordinator/gate/gate.h"

#include <algorithm>
#include <tuple>

namespace ringcheck::coordinator {

using enum GateOrder::Kind;

GateRound::GateRound(int64_t now_ms) : now_ms_(now_ms), plan_{{kSurvey, 0}, {kSurvey, 1}, {kSurvey, 2}} {}

std::optional<GateOrder> GateRound::order() const {
  if (plan_.empty()) return std::nullopt;
  GateOrder order = plan_.front();
  order.ticket = members_.at(order.member).ticket;
  order.round_ms = now_ms_;
  order.all_noted = all_noted();
  for (const GateReport& one : members_) {
    order.cold_ms = std::max(order.cold_ms, one.standing.cold_ms);
    if (one.disk.restored_ms <= order.restored_ms) continue;
    order.restored_ms = one.disk.restored_ms;
    order.asked_ms = one.standing.asked_ms;
  }
  return order;
}

void GateRound::advance(const GateReport& report) {
  const GateOrder done = plan_.front();
  members_.at(done.member) = report;
  if (phase_ == Phase::kLast && done.kind == kSurvey) {
    if (!report.running) return plan_.clear();
    if (report.opening && !done.stamp) return;
  }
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

bool GateRound::all_noted() const {
  return std::ranges::any_of(members_, [](const GateReport& one) { return one.standing.all_noted; });
}

// Two disks from before a restore that run together have a history of their own.
bool GateRound::clusters_are_mixed() const {
  const uint64_t cluster =
      std::max({members_[0].disk.cluster, members_[1].disk.cluster, members_[2].disk.cluster});
  const auto foreign = [&](const GateReport& one) {
    return one.disk.cluster != 0 && one.disk.cluster != cluster;
  };
  const auto forked = [&](const GateReport& one) {
    return one.running && one.disk.restored_ms < last_restore_ms();
  };
  return std::ranges::any_of(members_, foreign) || std::ranges::count_if(members_, forked) == 2;
}

// A disk that is still behind since a move has vouched for nothing. So one that has caught up since then
// holds every job, whatever became of the third.
bool GateRound::move_was_cut_short() const {
  return std::ranges::any_of(members_, [&](const GateReport& one) {
    return one.standing.moved && one.standing.behind &&
           std::ranges::any_of(members_, [&](const GateReport& other) {
             return !other.standing.is_in_doubt(all_noted()) &&
                    other.standing.cold_ms == one.standing.cold_ms;
           });
  });
}

void GateRound::plan_after_survey() {
  const auto running = std::ranges::count_if(members_, &GateReport::running);
  if (running < 2) {
    phase_ = Phase::kCompare;
    plan_ = {{kStop, 0}, {kStop, 1}, {kStop, 2}};
    return;
  }
  phase_ = Phase::kLast;
  const auto stamp = [](int member) { return GateOrder{.member = member, .stamp = true}; };
  if (running == kCoordinatorCount) {
    const auto differs = [&](const GateReport& one) {
      return !one.standing.benched && !one.standing.shares_round_with(members_[0].standing);
    };
    if (std::ranges::any_of(members_, differs)) plan_ = {stamp(0), stamp(1), stamp(2)};
    return;
  }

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
           stamp(leader),
           stamp(partner),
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
  const auto usable = [&](int member) { return !disk(member).damaged && !disk(member).empty(); };
  const auto lost = [&](int member) {
    return !usable(member) || disk(member).restored_ms < last_restore_ms();
  };
  const auto doubtful = [&](int member) {
    return lost(member) || members_.at(member).standing.is_in_doubt(all_noted());
  };
  std::array<int, kCoordinatorCount> ranking = {0, 1, 2};
  std::ranges::sort(ranking, std::greater(), [&](int member) {
    const GateReport& one = members_.at(member);
    return std::tuple(usable(member), one.disk.restored_ms, one.disk.term, one.disk.index,
                      one.restore_ms != 0, !one.failing, -member);
  });
  const auto [best, second, worst] = ranking;
  const auto doubts = std::ranges::count_if(ranking, doubtful);
  // Only the operator can tell three backups from a cluster that was copied to other machines.
  const bool asked = std::ranges::any_of(members_, [](const GateReport& one) { return one.restore_ms != 0; });
  const bool moved =
      (doubts == kCoordinatorCount || (doubts == 2 && move_was_cut_short())) && !lost(worst) && !asked;
  // No leader has term 1, so the first round was cut short, and nothing has been saved.
  const bool unborn = !lost(best) && disk(best).term == 1 && !disk(second).damaged && !disk(worst).damaged;

  if (std::ranges::all_of(ranking, &DiskReport::empty, disk)) {
    for (const int member : ranking) {
      plan_.push_back({.kind = kStartFirst, .member = member, .seed = members_[0].ticket});
    }
  } else if (doubts < 2 || moved || unborn) {
    const int partner = disk(worst).damaged ? second : choose_partner(second, worst);
    plan_pair({.kind = kStartCold, .member = best, .cold_ms = unborn ? 0 : now_ms_, .moved = moved}, partner,
              lost(partner));
  } else {
    plan_restore(usable(best) ? best : kNoMember);
  }
}

void GateRound::plan_restore(int source) {
  source_ = source;
  if (source == kNoMember || members_.at(source).restore_ms == 0) {
    obstacle_ = GateObstacle::kTwoDisksLost;
    return;
  }
  const GateReport& word = members_.at(source);
  plan_pair({.kind = kStartRestore,
             .member = source,
             .restored_ms = std::max(word.restore_ms, last_restore_ms() + 1),
             .asked_ms = word.asked_ms},
            choose_partner((source + 1) % kCoordinatorCount, (source + 2) % kCoordinatorCount), true);
}

// The third member's disk may have refused the note of its stop, and then only its process remembers. The
// second stop fails if that process has ended since, and so may have rejoined. Any later process finds both
// others benched or in this round, so neither is a witness for it (rejoin.h).
//
// An empty etcd asks the other for the members, and gives up after 10 s. A large store takes longer to open.
void GateRound::plan_pair(GateOrder first, int partner, bool partner_is_refilled) {
  plan_ = {{kStop, 0 + 1 + 2 - first.member - partner}, first};
  if (partner_is_refilled) plan_.push_back({kSurvey, first.member});
  first.kind = kStartCold;
  first.member = partner;
  plan_.push_back(first);
}

}  // namespace ringcheck::coordinator

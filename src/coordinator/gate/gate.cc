// The best log is the one whose last entry has the highest Raft term, and then the highest index. Every round
// is noted by both other members before it starts a third.
//
// A disk that was empty, a copy, an exposed image or without notes is in doubt until it has caught up. With
// two in doubt a job may be gone, so the gate asks for a restore. So it does if no log reaches the furthest
// note (witness.h). Three copies count as a cluster that was moved, unless one has seen another go further,
// or the operator has asked for a restore. A damaged disk is never one of the best two. Its data is set aside
// in the warm round, once both others hold everything.
//
// Job ids jump after every cold round. None is used again if the clock is right, and the cluster averaged
// under 1,000 jobs a second.
//
// `found` leaves its word in one empty folder, and that founding counts as a restore. `credentials` and `up`
// leave a word beside new keys, which counts only if all three coordinators see that very file, and may
// delete it. A cold round that finds the operator's word and needs no restore still has one recorded.
#include "coordinator/gate/gate.h"

#include <algorithm>
#include <set>
#include <tuple>
#include <utility>

#include "coordinator/gate/forks.h"

namespace ringcheck::coordinator {
namespace {

LogPosition last_that_matters(const GateReport& one) { return one.saved.length != 0 ? one.saved : one.end; }

}  // namespace

using enum GateOrder::Kind;

GateRound::GateRound(int64_t now_ms) : now_ms_(now_ms), plan_{{kSurvey, 0}, {kSurvey, 1}, {kSurvey, 2}} {}

std::optional<GateOrder> GateRound::order() const {
  if (plan_.empty()) return std::nullopt;
  GateOrder order = plan_.front();
  order.ticket = members_.at(order.member).ticket;
  order.round_ms = now_ms_;
  order.went_back = order.kind >= kStartFirst && went_back(order.member);
  order.gives_up = order.kind >= kStartFirst && std::ranges::count(sole_holders_, order.member) > 0;
  if (order.stamp && plan_.back().kind == kStartWarm) order.wanted = wanted_by(plan_.back().member);
  order.cold_ms = std::max(order.cold_ms, last_cold_ms());
  order.restored_ms = std::max(order.restored_ms, last_restore_ms());
  for (const GateReport& one : members_) {
    if (one.disk.restored_ms == order.restored_ms)
      order.asked_ms = std::max(order.asked_ms, one.standing.asked_ms);
  }
  return order;
}

void GateRound::advance(const GateReport& report) {
  const GateOrder done = plan_.front();
  const GateReport before = std::exchange(members_.at(done.member), report);
  // The plan rests on this disk being damaged, which it no longer seems to be.
  if (phase_ == Phase::kLast && done.kind == kStop && before.disk.damaged && !report.disk.damaged)
    return plan_.clear();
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
  } else if (plan_.empty() && phase_ == Phase::kStopAll) {
    plan_after_stops();
  } else if (plan_.empty() && phase_ == Phase::kReadEnds) {
    plan_stops(Phase::kCompare);
  } else if (plan_.empty() && phase_ == Phase::kCompare) {
    plan_after_comparing();
  } else if (!plan_.empty() && plan_.front().kind == kStartWarm) {
    plan_after_stamps();
  }
}

// A history forks only at a cold round. Going on without a disk from before a restore takes no further word.
bool GateRound::may_have_forked(int returning) const {
  const GateReport& one = members_.at(returning);
  return one.end.length != 0 && !one.disk.empty() && !precedes_restore(returning) &&
         one.standing.cold_ms != members_.at((returning + 1) % kCoordinatorCount).standing.cold_ms;
}

std::vector<LogPosition> GateRound::wanted_by(int returning) const {
  const GateReport& one = members_.at(returning);
  // Within one history, the two that run hold every job that was confirmed.
  std::vector<LogPosition> wanted;
  if (may_have_forked(returning) || precedes_restore(returning)) wanted = one.unsettled;
  if (one.saved.length != 0 || may_have_forked(returning)) wanted.push_back(last_that_matters(one));
  return wanted;
}

void GateRound::plan_after_stamps() {
  const int returning = plan_.front().member;
  const auto lacks_it = [&](const GateReport& one) {
    return one.running && one.lacks(last_that_matters(members_.at(returning)));
  };
  if (may_have_forked(returning) && std::ranges::count_if(members_, lacks_it) == 2)
    return plan_stops(Phase::kStopAll);
  find_sole_holders();
}

bool GateRound::only_lost_disks_hold(const std::function<bool(int member)>& lacks_it) const {
  bool is_lacked = false;
  for (int member = 0; member < kCoordinatorCount; ++member) {
    if (!may_go_on(member)) continue;
    // One whose files may not be read has said nothing.
    if (!lacks_it(member) && (members_.at(member).running || members_.at(member).end.length != 0))
      return false;
    is_lacked |= lacks_it(member);
  }
  return is_lacked;
}

void GateRound::find_sole_holders() {
  for (int member = 0; member < kCoordinatorCount; ++member) {
    const auto lacks_it = [&](int other) {
      return members_.at(other).may_lack_a_job_of(members_.at(member));
    };
    if (!may_go_on(member) && only_lost_disks_hold(lacks_it)) sole_holders_.push_back(member);
  }
}

bool GateRound::is_usable(int member) const {
  return !members_.at(member).disk.damaged && !members_.at(member).disk.empty();
}

bool GateRound::is_lost(int member) const { return !is_usable(member) || precedes_restore(member); }

bool GateRound::precedes_restore(int member) const {
  return members_.at(member).disk.restored_ms < last_restore_ms();
}

// A backup from before the last restore can be restored, if no later disk is usable.
bool GateRound::may_go_on(int member) const {
  const GateReport& one = members_.at(member);
  const auto outranks_it = [&](int other) {
    return (members_.at(other).running || is_usable(other)) &&
           members_.at(other).disk.restored_ms > one.disk.restored_ms;
  };
  return one.running || (is_usable(member) && std::ranges::none_of(std::array{0, 1, 2}, outranks_it));
}

int64_t GateRound::last_restore_ms() const {
  return std::max({members_[0].disk.restored_ms, members_[1].disk.restored_ms, members_[2].disk.restored_ms});
}

int64_t GateRound::last_cold_ms() const {
  return std::max({members_[0].standing.cold_ms, members_[1].standing.cold_ms, members_[2].standing.cold_ms});
}

bool GateRound::is_outlived() const {
  return std::ranges::any_of(members_, [&](const GateReport& one) {
    return one.standing.outlived && one.disk.restored_ms == last_restore_ms();
  });
}

uint64_t GateRound::cluster() const {
  return std::max({members_[0].disk.cluster, members_[1].disk.cluster, members_[2].disk.cluster});
}

Sighting GateRound::furthest_seen(int member) const {
  Sighting furthest;
  for (const GateReport& witness : members_) {
    if (witness.seen.at(member).cluster == cluster()) furthest = std::max(furthest, witness.seen.at(member));
  }
  return furthest;
}

Sighting GateRound::furthest_seen() const {
  return std::max({furthest_seen(0), furthest_seen(1), furthest_seen(2)});
}

bool GateRound::reaches(int member, const Sighting& sighting) const {
  const GateReport& one = members_.at(member);
  return Sighting{sighting.cluster, one.disk.restored_ms, one.log_length} >= sighting;
}

// Two disks from before a restore that run together have a history of their own.
bool GateRound::clusters_are_mixed() const {
  const auto foreign = [&](const GateReport& one) {
    return one.disk.cluster != 0 && one.disk.cluster != cluster();
  };
  const auto forked = [&](const GateReport& one) {
    return one.running && one.disk.restored_ms < last_restore_ms();
  };
  return std::ranges::any_of(members_, foreign) || std::ranges::count_if(members_, forked) == 2;
}

// A disk that is still behind since a move has vouched for nothing. So one that has caught up since then
// holds every job, whatever became of the third. This gives when such a move began, or 0.
int64_t GateRound::move_to_go_on_with() const {
  for (const GateReport& one : members_) {
    const auto has_caught_up_since = [&](const GateReport& other) {
      return !other.standing.is_in_doubt() && other.standing.cold_ms >= one.standing.moved_ms;
    };
    if (one.standing.moved_ms != 0 && one.standing.behind &&
        std::ranges::any_of(members_, has_caught_up_since))
      return one.standing.moved_ms;
  }
  return 0;
}

void GateRound::plan_after_survey() {
  const auto running = std::ranges::count_if(members_, &GateReport::running);
  if (running < 2 || is_outlived()) return plan_stops(Phase::kStopAll);
  phase_ = Phase::kLast;
  const auto stamp = [](int member) { return GateOrder{.member = member, .stamp = true}; };
  if (running == kCoordinatorCount) {
    const auto differs = [&](const GateReport& one) {
      return !one.standing.benched && one.standing.round_ms != members_[0].standing.round_ms;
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

void GateRound::plan_stops(Phase phase) {
  phase_ = phase;
  plan_.clear();
  for (int member = 0; member < kCoordinatorCount; ++member) {
    plan_.push_back({.kind = kStop,
                     .member = member,
                     .compares = phase != Phase::kStopAll,
                     .wanted = entries_to_compare(members_)});
  }
}

void GateRound::plan_after_stops() {
  std::set<int64_t> rounds;
  bool has_lost_data = false;
  for (int member = 0; member < kCoordinatorCount; ++member) {
    if (members_.at(member).disk.empty()) continue;
    rounds.insert(members_.at(member).standing.round_ms);
    has_lost_data |= is_lost(member);
  }
  if (rounds.size() > 1 || has_lost_data) return plan_stops(Phase::kReadEnds);
  plan_cold_start();
}

void GateRound::plan_after_comparing() {
  find_sole_holders();
  GateReports sound = members_;
  for (int member = 0; member < kCoordinatorCount; ++member) {
    if (!may_go_on(member)) sound.at(member) = {};
  }
  const std::optional<Fork> fork = find_fork(sound);
  if (!fork) return plan_cold_start();
  phase_ = Phase::kLast;
  if (fork->heir == kNoMember) {
    source_ = fork->stray;
    obstacle_ = GateObstacle::kForked;
  } else if (fork->heir_is_outlived) {
    plan_cold_start(fork->heir);
  } else {
    plan_ = {{.kind = kStop,
              .member = fork->stray,
              .sets_aside = true,
              .gives_up = members_.at(fork->heir).may_lack_a_job_of(members_.at(fork->stray))}};
  }
}

// A member counts as failing until it is started again, though its last failure may have been by chance, as
// when an empty member starts before its partner listens. So if both are failing, a ticket, which is random,
// decides.
int GateRound::choose_partner(int preferred, int other) const {
  if (!members_.at(preferred).failing) return preferred;
  return members_.at(other).failing && members_[0].ticket % 2 == 0 ? preferred : other;
}

void GateRound::plan_cold_start(int heir) {
  phase_ = Phase::kLast;
  const auto disk = [&](int member) { return members_.at(member).disk; };
  const bool asked = std::ranges::any_of(members_, [](const GateReport& one) { return one.restore_ms != 0; });
  const auto is_bad = [&](int member) { return is_lost(member) || went_back(member); };
  const auto doubtful = [&](int member) {
    return is_bad(member) || members_.at(member).standing.is_in_doubt();
  };
  std::array<int, kCoordinatorCount> ranking = {0, 1, 2};
  std::ranges::sort(ranking, std::greater(), [&](int member) {
    const GateReport& one = members_.at(member);
    return std::tuple(member == heir, is_usable(member), one.disk.restored_ms, one.disk.term, one.disk.index,
                      one.restore_ms != 0, !one.failing, -member);
  });
  const auto [best, second, worst] = ranking;
  const auto doubts = std::ranges::count_if(ranking, doubtful);
  // An unsettled entry exposes nobody, since any power cut can leave one that was never confirmed.
  const auto exposes_the_others = [&](int member) {
    const auto lacks_it = [&](int other) { return members_.at(other).lacks(members_.at(member).saved); };
    return !precedes_restore(member) && only_lost_disks_hold(lacks_it);
  };
  const bool is_exposed = is_outlived() || std::ranges::any_of(sole_holders_, exposes_the_others);
  const bool nothing_is_missed = !is_exposed && std::ranges::any_of(ranking, [&](int member) {
    return is_usable(member) && reaches(member, furthest_seen());
  });
  // Only the operator can tell three backups of one moment from a cluster that was copied to other machines.
  int64_t moved_ms = 0;
  if (doubts >= 2 && !asked && std::ranges::none_of(ranking, is_bad))
    moved_ms = doubts == kCoordinatorCount ? now_ms_ : move_to_go_on_with();
  // The first round was cut short for this disk. Two that are empty now may have gone on, and given out ids.
  const bool unborn = !is_lost(best) && !disk(best).has_had_a_leader() && nothing_is_missed &&
                      !disk(second).damaged && !disk(worst).damaged;
  const bool others_are_empty = disk(second).empty() && disk(worst).empty();

  if (!asked && others_are_empty && (disk(best).empty() || unborn)) {
    plan_founding(ranking);
  } else if (nothing_is_missed && (doubts < 2 || moved_ms != 0)) {
    const int partner = disk(worst).damaged ? second : choose_partner(second, worst);
    // Three images look like a power cut. No disk need be given up, but the job log records a restore.
    int64_t asked_ms = 0;
    for (const GateReport& one : members_) {
      if (one.restore_ms != 0) asked_ms = std::max(asked_ms, one.asked_ms);
    }
    plan_pair({.kind = kStartCold,
               .member = best,
               .asked_ms = asked_ms,
               .cold_ms = unborn ? 0 : now_ms_,
               .moved_ms = moved_ms},
              partner, is_lost(partner));
  } else {
    plan_restore(best_to_restore(best));
  }
}

// New keys have no earlier tokens, and only where they were made can all three see that. Any other founding
// counts as a restore, which voids the tokens. The word is spent only once the first etcd is seen to work.
// Two disks that it has started, and that have never had a leader, show that no cluster came of it.
void GateRound::plan_founding(const std::array<int, kCoordinatorCount>& ranking) {
  const auto* asked =
      std::ranges::find_if(ranking, [&](int member) { return members_.at(member).found_ms != 0; });
  const bool was_cut_short =
      std::ranges::count_if(members_, [](const GateReport& one) { return !one.standing.is_in_doubt(); }) >= 2;
  if (asked == ranking.end() && !was_cut_short && !std::ranges::all_of(members_, &GateReport::new_keys)) {
    source_ = members_.at(ranking[0]).disk.empty() ? ranking[0] : ranking[1];
    obstacle_ = GateObstacle::kNoCluster;
    return;
  }
  const int founder = asked != ranking.end() ? *asked : ranking[1];
  const int first = founder == ranking[0] ? ranking[1] : ranking[0];
  const auto start = [&](int member) {
    return GateOrder{.kind = kStartFirst,
                     .member = member,
                     .seed = members_[0].ticket,
                     .spends_word = member == founder,
                     .restored_ms = members_.at(founder).found_ms,
                     .asked_ms = members_.at(founder).asked_ms};
  };
  plan_ = {start(first), {kSurvey, first}, start(founder), start(0 + 1 + 2 - first - founder)};
}

// What a rebuilt disk lacks before its end is taken from the files of the others (store/gaps.h). A hole in it
// hides a fork, so that is sure to keep a sound disk whole only if both had the same last cold round.
int GateRound::best_to_restore(int best) const {
  const int damaged = std::ranges::max(std::array{0, 1, 2}, {}, [&](int member) {
    const GateReport& one = members_.at(member);
    return std::tuple(one.can_rebuild, one.disk.restored_ms, one.usable_length, one.held_entries,
                      one.restore_ms != 0, -member);
  });
  const GateReport& sound = members_.at(best);
  const GateReport& other = members_.at(damaged);
  if (!is_usable(best) || !sound.disk.has_had_a_leader()) return other.can_rebuild ? damaged : kNoMember;
  const bool is_of_one_history = other.disk.restored_ms == sound.disk.restored_ms &&
                                 other.standing.cold_ms == last_cold_ms() &&
                                 sound.standing.cold_ms == last_cold_ms();
  const bool goes_further = other.can_rebuild &&
                            (other.disk.restored_ms > sound.disk.restored_ms || is_of_one_history) &&
                            !other.lacks(sound.end) && sound.lacks(other.saved);
  return goes_further ? damaged : best;
}

void GateRound::plan_restore(int source) {
  source_ = source;
  std::erase(sole_holders_, source);
  for (int member = 0; source != kNoMember && member < kCoordinatorCount; ++member) {
    if (member != source && (may_go_on(member) || !is_usable(source)) &&
        members_.at(source).may_lack_a_job_of(members_.at(member)))
      sole_holders_.push_back(member);
  }
  if (source == kNoMember || members_.at(source).restore_ms == 0) {
    obstacle_ = GateObstacle::kTwoDisksLost;
    return;
  }
  const GateReport& word = members_.at(source);
  plan_pair(
      {.kind = kStartRestore,
       .member = source,
       .cluster = cluster(),
       .restored_ms = std::max({word.restore_ms, last_restore_ms() + 1, furthest_seen().restored_ms + 1}),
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

#include "search/pacer.h"

#include <algorithm>
#include <utility>

namespace ringcheck::search {
namespace {

// To take one byte of a member's memory to another member, and to pause at all.
constexpr double kMoveUsPerByte = 0.003;
constexpr double kPauseUs = 5'000;
constexpr double kPauseUsPerMember = 500;
constexpr double kTolerableWaste = 0.06;
// Full disks or a slow network make a move cost far more than the figures above. So before a move for speed,
// a group searches this many times as long as it took to load.
constexpr uint64_t kLoadsApart = 4;
constexpr uint32_t kCrowdedPermille = 800;
constexpr uint32_t kCrowdingStepPermille = 50;
constexpr uint64_t kRateWindowUs = 250'000;

// The part of the busiest member's time that the average member spends waiting.
double wasted_share(const RoundReport& all, uint32_t members) {
  return all.most_busy_us == 0
             ? 0
             : 1 - static_cast<double>(all.total_busy_us) / members / static_cast<double>(all.most_busy_us);
}

bool is_like(double waste, double before) { return waste > 0.7 * before && waste < 1.5 * before; }

}  // namespace

Pacer::Pacer(Setting& setting)
    : setting_(setting),
      context_(setting.context),
      tuning_(context_.config.tuning),
      started_us_(context_.now_us()),
      now_us_(started_us_),
      aged_us_(started_us_),
      rate_us_(started_us_) {}

void Pacer::closed_round(const RoundReport& all) {
  const uint64_t now_us = context_.now_us();
  // Some imbalance cannot be mended. Each move that leaves it as it was doubles the wait for the next.
  if (Vitals& vitals = context_.vitals;
      (all.orders & kPause) != 0 && !std::exchange(paused_, true) && wants_move()) {
    const double waste = wasted_share(last_, setting_.plan.members);
    vitals.patience = is_like(waste, vitals.last_waste) ? 2 * vitals.patience : 2;
    vitals.last_waste = waste;
  }
  now_us_ = now_us;
  last_ = all;
  if (rounds_++ == 0) {
    first_memory_permille_ = all.most_memory_permille;
    started_us_ = aged_us_ = rate_us_ = now_us;
    load_us_ = now_us - setting_.planned_us;
  }
  aged_us_ = (all.orders & kAgeGauge) != 0 ? now_us : aged_us_;

  context_.vitals.group_memory_bytes = all.total_memory_bytes;
  context_.vitals.group_waypoint_bytes = all.total_waypoint_bytes;
  rate_states_ += all.expanded;
  double& rate = context_.vitals.states_per_second;
  if (const uint64_t passed_us = now_us - rate_us_; passed_us >= kRateWindowUs) {
    const double latest = static_cast<double>(rate_states_) * 1e6 / static_cast<double>(passed_us);
    rate = rate == 0 ? latest : (rate + latest) / 2;
    rate_us_ = now_us;
    rate_states_ = 0;
  }
}

uint32_t Pacer::orders(bool copying_snapshot) const {
  const Plan& plan = setting_.plan;
  if (plan.leader != context_.config.self || plan.suspending) {
    return 0;
  }
  uint32_t orders = 0;
  if (now_us_ - aged_us_ >= 4 * tuning_.balance_gap_us) {
    orders |= kAgeGauge;
  }
  const bool outgrew_layout = plan.layout.partitions == 1 && context_.log && context_.is_large();
  return orders | (outgrew_layout || (!copying_snapshot && wants_move()) ? kPause : 0U);
}

bool Pacer::wants_move() const {
  if (rounds_ == 0 || setting_.plan.members == 1) {
    return false;
  }
  if (last_.most_memory_permille >=
      std::max(kCrowdedPermille, first_memory_permille_ + kCrowdingStepPermille)) {
    return true;
  }
  // Move once waiting for the busiest member has cost well over what moving its excess would.
  const double members = setting_.plan.members;
  const double waste = wasted_share(last_, setting_.plan.members);
  const double excess_bytes = waste * static_cast<double>(last_.total_memory_bytes) / members;
  const double move_us = kPauseUs + kPauseUsPerMember * members + kMoveUsPerByte * excess_bytes;
  const auto elapsed_us = static_cast<double>(now_us_ - started_us_);
  const double patience = is_like(waste, context_.vitals.last_waste) ? context_.vitals.patience : 1;
  return waste > kTolerableWaste && now_us_ - started_us_ >= kLoadsApart * load_us_ &&
         elapsed_us >= patience * (1 - waste) * static_cast<double>(tuning_.balance_gap_us) &&
         waste * elapsed_us >= patience * 2 * move_us;
}

}  // namespace ringcheck::search

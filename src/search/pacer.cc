#include "search/pacer.h"

#include <algorithm>
#include <utility>

namespace ringcheck::search {
namespace {

constexpr double kUsPerHour = 3.6e9;
// Assumed of a fleet that has shown no losses.
constexpr double kLeastLossesPerWorkerHour = 0.01;
// To read, send, receive and write one byte of a log.
constexpr double kCopyUsPerByte = 0.008;
// To take one byte of a member's memory to another member, and to pause at all.
constexpr double kMoveUsPerByte = 0.003;
constexpr double kPauseUs = 5'000;
constexpr double kPauseUsPerMember = 500;
constexpr double kTolerableWaste = 0.06;
// Full disks or a slow network make a move cost far more than the figures above. So before a move for speed,
// a group searches this many times as long as it took to load.
constexpr uint64_t kLoadsApart = 4;
// The time between snapshots, over the time that one takes.
constexpr uint64_t kSnapshotsApart = 50;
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
      checkpoint_us_(started_us_),
      aged_us_(started_us_),
      rate_us_(started_us_) {
  if (context_.vitals.snapshot_us == 0) {
    context_.vitals.snapshot_us = started_us_;
  }
}

void Pacer::closed_round(const RoundReport& all) {
  const uint64_t now_us = context_.now_us();
  context_.knowledge.history.elapsed_us += now_us - now_us_;
  // Some imbalance cannot be mended. Each move that leaves it as it was doubles the wait for the next.
  if (Vitals& vitals = context_.vitals;
      (all.orders & kPause) != 0 && !std::exchange(paused_, true) && wants_move()) {
    const double waste = wasted_share(last_, setting_.plan.members);
    vitals.patience = is_like(waste, vitals.last_waste) ? 2 * vitals.patience : 2;
    vitals.last_waste = waste;
  }
  now_us_ = now_us;
  last_ = all;
  streamed_ = streamed_ && (all.orders & kStream) != 0;
  if (rounds_++ == 0) {
    first_memory_permille_ = all.most_memory_permille;
    started_us_ = aged_us_ = rate_us_ = now_us;
    load_us_ = now_us - setting_.planned_us;
  }
  checkpoint_us_ = (all.orders & kCheckpoint) != 0 ? now_us : checkpoint_us_;
  aged_us_ = (all.orders & kAgeGauge) != 0 ? now_us : aged_us_;
  copy_level_ = (all.orders & kCopy) != 0 ? context_.share->level : copy_level_;

  context_.vitals.group_memory_bytes = all.total_memory_bytes;
  rate_states_ += all.expanded;
  double& rate = context_.vitals.states_per_second;
  if (const uint64_t passed_us = now_us - rate_us_; passed_us >= kRateWindowUs) {
    const double latest = static_cast<double>(rate_states_) * 1e6 / static_cast<double>(passed_us);
    rate = rate == 0 ? latest : (rate + latest) / 2;
    rate_us_ = now_us;
    rate_states_ = 0;
  }
}

uint32_t Pacer::orders() const {
  const Plan& plan = setting_.plan;
  if (plan.leader != context_.config.self) {
    return 0;
  }
  uint32_t orders = plan.logging ? log_orders() : 0;
  if (now_us_ - aged_us_ >= 4 * tuning_.balance_gap_us) {
    orders |= kAgeGauge;
  }
  const bool outgrew_layout = plan.layout.partitions == 1 && context_.log && context_.is_large();
  return orders | (outgrew_layout || wants_move() ? kPause : 0U);
}

uint32_t Pacer::log_orders() const {
  const uint32_t stream = wants_stream() ? kStream : 0U;
  // A checkpoint that is to be copied waits for the last copy to finish, though not for ever.
  const bool copying = rounds_ > 0 && last_.copied < copy_level_;
  const bool copy = wants_copy();
  if (!wants_checkpoint(copy && copying ? 4 : 1)) {
    return stream;
  }
  if (copy && !copying) {
    return stream | kCheckpoint | kSnapshot | kCopy;
  }
  const bool due = (rounds_ == 0 && setting_.plan.lost_holders) ||
                   static_cast<double>(now_us_ - context_.vitals.snapshot_us) >= snapshot_gap_us();
  return stream | kCheckpoint | (stream != 0 || due ? kSnapshot : 0U);
}

double Pacer::snapshot_gap_us() const {
  return static_cast<double>(
      std::max(tuning_.checkpoint_gap_us, kSnapshotsApart * context_.vitals.snapshot_cost_us));
}

// Most fingerprints are retired soon, so rare snapshots write far less than a stream of them all. The stream
// pays once a loss is likely between two snapshots.
bool Pacer::wants_stream() const {
  return context_.config.copies == CopyPolicy::kEager || losses_per_us() * snapshot_gap_us() > 0.1;
}

void Pacer::checkpoint_took(uint32_t orders, uint64_t spent_us) {
  const bool from_memory = (orders & kSnapshot) != 0 && !streamed_;
  (from_memory ? context_.vitals.snapshot_cost_us : checkpoint_cost_us_) = spent_us;
  if ((orders & kSnapshot) != 0) {
    context_.vitals.snapshot_us = now_us_;
    streamed_ = (orders & kStream) != 0;
  }
}

// Of the whole group: the fleet's rate, or the job's own if that is worse. A fleet that is known to lose
// workers explains most of a job's first loss.
double Pacer::losses_per_us() const {
  const History& history = context_.knowledge.history;
  const double per_worker = std::max(context_.losses_per_worker_hour, kLeastLossesPerWorkerHour);
  return std::max(per_worker * setting_.plan.members / kUsPerHour,
                  (history.losses - (context_.losses_per_worker_hour > 0 ? 0.8 : 0)) /
                      static_cast<double>(history.elapsed_us + 1));
}

bool Pacer::wants_checkpoint(double gaps) const {
  if (rounds_ == 0) {
    return setting_.plan.level > 0;  // The new owners' logs become complete.
  }
  const auto cost_us = static_cast<double>(checkpoint_cost_us_);
  const double calm_us = std::max(static_cast<double>(tuning_.checkpoint_gap_us), 30 * cost_us);
  const double gap_us = std::min(calm_us, std::max(0.1 / losses_per_us(), 8 * cost_us));
  return static_cast<double>(now_us_ - checkpoint_us_) >= gaps * gap_us;
}

// Leaving T of work uncopied for another dT risks losing rate * T * dT. A copy is due once that has added up,
// to rate * T * T / 2, to the cost of making it.
bool Pacer::wants_copy() const {
  const CopyPolicy policy = context_.config.copies;
  if (policy == CopyPolicy::kNever || setting_.plan.members < 2) {
    return false;
  }
  const Knowledge& knowledge = context_.knowledge;
  const uint32_t copied_level = knowledge.history.copied_level;
  // Copies may have gone with a member, and what had been worth copying still is.
  if (policy == CopyPolicy::kEager || (rounds_ == 0 && copied_level > 0 && setting_.plan.lost_holders)) {
    return true;
  }
  const auto states_before = [&](uint32_t level) {
    return static_cast<double>(
        knowledge.ledger.states_before(std::min(level, knowledge.ledger.size())).count);
  };
  const double at_risk = states_before(context_.share->level) - states_before(copied_level);
  const double rate = context_.vitals.states_per_second;
  const double at_risk_us = rate > 0 ? at_risk / rate * 1e6 : static_cast<double>(now_us_ - started_us_);
  // Before the first checkpoint, a member's memory stands in for the size of its log.
  const uint64_t bytes =
      last_.most_uncopied_bytes > 0 ? last_.most_uncopied_bytes : context_.memory_bytes() / 2;
  return losses_per_us() * at_risk_us * at_risk_us / 2 >= kCopyUsPerByte * static_cast<double>(bytes + 1);
}

bool Pacer::wants_move() const {
  if (rounds_ == 0) {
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
  const double move_us = kPauseUs + kPauseUsPerMember * members + static_cast<double>(checkpoint_cost_us_) +
                         kMoveUsPerByte * excess_bytes;
  const auto elapsed_us = static_cast<double>(now_us_ - started_us_);
  const double patience = is_like(waste, context_.vitals.last_waste) ? context_.vitals.patience : 1;
  return waste > kTolerableWaste && now_us_ - started_us_ >= kLoadsApart * load_us_ &&
         elapsed_us >= patience * (1 - waste) * static_cast<double>(tuning_.balance_gap_us) &&
         waste * elapsed_us >= patience * 2 * move_us;
}

}  // namespace ringcheck::search

#include "search/explore/move_schedule.h"

#include <algorithm>
#include <utility>

#include "search/plan/sizing.h"

namespace ringcheck::search {
namespace {

// To pause at all.
constexpr double kPauseUs = 5'000;
constexpr double kPauseUsPerMember = 500;
constexpr double kTolerableWaste = 0.06;
// Loans leave the wait for a level's last messages, which no placing of partitions shortens.
constexpr double kTolerableWasteWithLoans = 0.3;
constexpr double kHarriedWaste = 0.5;  // The next loss will undo the move.
constexpr double kMostPatience = 128;
// Full disks or a slow network make a move cost far more than it is priced at. So before a move for speed,
// a group searches this many times as long as it took to load.
constexpr uint64_t kLoadsApart = 2;
constexpr uint32_t kCrowdedPermille = 800;
constexpr uint32_t kCrowdingStepPermille = 50;
constexpr uint64_t kRateWindowUs = 250'000;

// The part of the busiest member's time that the average member spends waiting.
double wasted_share(const RoundReport& all, uint32_t members) {
  return all.most_busy_us == 0
             ? 0
             : 1 - static_cast<double>(all.total_busy_us) / members / static_cast<double>(all.most_busy_us);
}

// Anything less may be noise, or what the last move could not mend.
bool is_news(double waste, double before) {
  return waste > std::max(1.0 / 3, std::min(2 * before, (1 + before) / 2));
}

}  // namespace

MoveSchedule::MoveSchedule(const EpochView& epoch, Knowledge& knowledge, MoveHistory& history,
                           GroupProgress& progress)
    : epoch_(epoch),
      setup_(epoch.setup),
      tuning_(setup_.config.tuning),
      knowledge_(knowledge),
      history_(history),
      progress_(progress),
      started_us_(setup_.now_us()),
      now_us_(started_us_),
      aged_us_(started_us_),
      rate_us_(started_us_) {
  if (epoch.plan.regrouped) {
    history_ = {};  // The imbalance that a loss leaves can be mended, whatever earlier moves did.
  }
}

void MoveSchedule::closed_round(const RoundReport& all) {
  const uint64_t now_us = setup_.now_us();
  // Some imbalance cannot be mended. So each move doubles the wait for the next, unless that grows much.
  if ((all.orders & kPause) != 0 && !std::exchange(paused_, true) && wants_move(false)) {
    const double waste = wasted_share(last_, epoch_.plan.members);
    history_.patience =
        is_news(waste, history_.last_waste) ? 2 : std::min(2 * history_.patience, kMostPatience);
    history_.last_waste = waste;
  }
  if (rounds_ > 0 && all.expanded.count > 0) {
    knowledge_.history.worked_us += (now_us - now_us_) * epoch_.plan.members;
    knowledge_.history.expanded += all.expanded.count;
    measure_level(progress_, static_cast<double>(all.level_cpu_us) / 1e6, all.expanded.count,
                  epoch_.plan.members);
  }
  now_us_ = now_us;
  last_ = all;
  if (rounds_++ == 0) {
    first_permille_ = all.fullest_permille;
    started_us_ = aged_us_ = rate_us_ = now_us;
    load_us_ = now_us - epoch_.planned_us;
  }
  aged_us_ = (all.orders & kAgeMeter) != 0 ? now_us : aged_us_;

  progress_.memory_bytes = all.total_memory_bytes;
  progress_.disk_bytes = all.total_disk_bytes;
  rate_states_ += all.expanded.count;
  double& rate = progress_.states_per_second;
  if (const uint64_t passed_us = now_us - rate_us_; passed_us >= kRateWindowUs) {
    const double latest = static_cast<double>(rate_states_) * 1e6 / static_cast<double>(passed_us);
    rate = rate == 0 ? latest : (rate + latest) / 2;
    rate_us_ = now_us;
    rate_states_ = 0;
  }
}

uint32_t MoveSchedule::orders(bool checkpointing) const {
  const EpochPlan& plan = epoch_.plan;
  if (!epoch_.leads() || plan.suspending) {
    return 0;
  }
  // The meter spans the wait for a move, and as long as one would take, so that a passing slowness averages
  // out.
  uint32_t orders = 0;
  if (static_cast<double>(now_us_ - aged_us_) >=
      std::max(4.0, history_.patience / 4) * static_cast<double>(tuning_.balance_gap_us) +
          progress_.move_us(tuning_, epoch_.plan.members)) {
    orders |= kAgeMeter;
  }
  return orders | (wants_move(checkpointing) ? kPause : 0U);
}

bool MoveSchedule::wants_move(bool checkpointing) const {
  if (rounds_ == 0 || epoch_.plan.members == 1) {
    return false;
  }
  if (last_.fullest_permille >= std::max(kCrowdedPermille, first_permille_ + kCrowdingStepPermille)) {
    return true;
  }
  if (checkpointing) {  // A new epoch would begin it again, and leave the last sound one ever further behind.
    return false;
  }
  // Move once waiting for the busiest member has cost what moving its excess would.
  const double members = epoch_.plan.members;
  const double waste = wasted_share(last_, epoch_.plan.members);
  const double move_us =
      kPauseUs + kPauseUsPerMember * members + waste * progress_.move_us(tuning_, epoch_.plan.members);
  const auto elapsed_us = static_cast<double>(now_us_ - started_us_);
  const double patience = is_news(waste, history_.last_waste) ? 1 : history_.patience;
  const double usual_waste = progress_.lends ? kTolerableWasteWithLoans : kTolerableWaste;
  return waste > (epoch_.plan.harried ? kHarriedWaste : usual_waste) &&
         now_us_ - started_us_ >= kLoadsApart * load_us_ &&
         elapsed_us >= patience * (1 - waste) * static_cast<double>(tuning_.balance_gap_us) &&
         waste * elapsed_us >= patience * move_us;
}

}  // namespace ringcheck::search

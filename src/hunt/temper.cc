#include "hunt/temper.h"

#include "merge/lanes.h"

namespace ringcheck::hunt {
namespace {

// Each of these outweighs those before it, but for a slight difference of speeds.
constexpr int64_t kChoices = 1 << 10;
constexpr int64_t kNoise = kChoices << 16U;
constexpr int64_t kHeld = kNoise << 8U;

int64_t hash_below(int64_t bound, uint64_t seed, uint64_t value) {
  return static_cast<int64_t>(mix(seed, value) & static_cast<uint64_t>(bound - 1));
}

// Ages lie closer here than in a step's id, so that a taste can tell the first few apart.
constexpr uint32_t kRanksOfAnAge = kChoices / 4;
uint32_t rank_of_choice(uint32_t choice) { return arm_of(choice) + choice / kPerAge * kRanksOfAnAge; }

// The step with its rank for a choice, and above that whatever tells it from others of that rank.
StepId ranked(StepId step) {
  return lane_of(step) << 32U | arm_of(step) / kRanksOfAnAge << 24U | rank_of_choice(step);
}

}  // namespace

Temper::Temper(uint64_t seed, uint32_t patience) : dice_(seed), fault_odds_(dice_.any_scale(1, patience)) {
  begin_step();
}

int64_t Temper::lane_score(StepId step) const {
  const uint64_t lane = lane_of(step);
  int64_t score = hash_below(kNoise, step_seed_, lane);
  if (is_fault(kind_of(step))) return score + (faults_ ? kHeld : -8 * kHeld);
  score += hash_below(kNoise / 2 << speed_bits_, speed_seed_, lane);
  if (static_cast<uint32_t>(mix(hold_seed_, lane)) % hold_odds_ == 0) score -= kHeld;
  if (!is_of_thread(kind_of(step)) && actor_of(step) == held_end_) score -= 2 * kHeld;
  return score;
}

int64_t Temper::choice_score(StepId step) const {
  const int64_t choice = std::min<uint32_t>(rank_of_choice(step), kChoices);
  switch (whim_ ? Taste::kAny : taste_) {
    case Taste::kFirst:
      return -choice;
    case Taste::kLast:
      return choice;
    case Taste::kFavourites:
      return hash_below(kChoices, speed_seed_, ranked(step)) -
             (hash_below(4, hold_seed_, ranked(step)) == 0 ? kHeld : 0);
    default:
      return hash_below(kChoices, step_seed_, ranked(step));
  }
}

int64_t Temper::score(StepId step) const { return lane_score(step) + choice_score(step); }

void Temper::begin_step() {
  step_seed_ = dice_.roll();
  faults_ = dice_.one_in(fault_odds_);
  whim_ = dice_.one_in(whim_odds_);
}

void Temper::took(StepId step) {
  if (dice_.one_in(speed_change_odds_)) speed_seed_ = dice_.roll();
  if (dice_.one_in(hold_change_odds_)) hold_seed_ = dice_.roll();
  if (is_fault(kind_of(step)) && !dice_.one_in(3)) held_end_ = actor_of(step);
  begin_step();
}

}  // namespace ringcheck::hunt

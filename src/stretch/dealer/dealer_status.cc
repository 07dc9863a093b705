// What the dealer tells the scheduler.
#include <algorithm>
#include <utility>

#include "search/plan/forecast.h"
#include "stretch/dealer/dealer.h"

namespace ringcheck::stretch {
namespace {

constexpr double kSlowShare = 1.0 / 3;
constexpr double kValuesPerMember = 3;  // With fewer, most members wait for the last ones.
constexpr uint64_t kLeastLineToForecast = 16;
constexpr double kForecastMargin = 1.25;
constexpr double kStretchTimesToJudge = 10;

}  // namespace

bool Dealer::is_large() const {
  return sweep_.found() >= tuning_.large_states || history_.worked_us >= tuning_.large_us;
}

// Few states a second are not enough, since its states may be dear.
bool Dealer::is_slow(const Hand& hand) const {
  return 2 * hand.busy_us >= static_cast<double>(tuning_.stretch_us) &&
         hand.speed() < kSlowShare * portions_.usual_speed() &&
         hand.power() < kSlowShare * portions_.usual_power();
}

bool Dealer::is_suspended() const {
  return suspends_ && sweep_.stretches().empty() && safekeeping_->is_at_rest(setup_.now_us()) &&
         std::ranges::all_of(hands_, [](const auto& entry) { return entry.second.has_answered; });
}

void Dealer::measure_spread(uint64_t passed_us) {
  const auto found = static_cast<double>(std::exchange(found_, 0));
  const double speed = portions_.usual_speed();
  double members = 0;
  for (const auto& [member, hand] : hands_) {
    if (hand.is_silent && sweep_.needs(member)) return spread_.discard();
    members += hand.stays && hand.is_present() ? 1 : 0;
  }
  if (course_ != Course::kDealing || suspends_ || speed == 0) return spread_.discard();
  const auto us = static_cast<double>(passed_us);
  const double stretch_us =
      std::max(static_cast<double>(tuning_.stretch_us), portions_.mean_states() / speed);
  spread_.add({us, members * us, found / speed}, kStretchTimesToJudge * stretch_us);
}

void Dealer::forecast(MemberStatus& status) const {
  const Totals& totals = sweep_.totals();
  const auto values_left = static_cast<double>(portions_.values_from(totals.line));
  const auto found = static_cast<double>(sweep_.found());
  const auto done = static_cast<double>(totals.states.count);
  const double ahead = std::max(done + values_left * portions_.mean_states() - found, 0.0);
  if (totals.line >= kLeastLineToForecast && values_left > 0) {
    status.expected_states =
        search::rounded_range(found + ahead / kForecastMargin, found + ahead * kForecastMargin);
  }
  status.width = static_cast<uint64_t>(portions_.mean_states());
  if (portions_.usual_speed() == 0) return;
  const auto members = static_cast<double>(hands_.size());
  const double ahead_us = ahead / portions_.usual_speed();
  const double open_us = (found - done) / portions_.usual_speed();
  status.ahead_s = ahead_us / 1e6;
  status.redo_s = open_us / members / 1e6;
  status.is_long =
      elapsed_us_ >= 2 * tuning_.most_lost_us ||
      static_cast<double>(elapsed_us_) + ahead_us / members >= 4 * static_cast<double>(tuning_.most_lost_us);
  status.useful_members = static_cast<uint32_t>(
      std::max(1.0, std::min(values_left / kValuesPerMember,
                             (ahead_us + open_us) / static_cast<double>(tuning_.stretch_us))));
}

void Dealer::describe(MemberStatus& status) const {
  const bool is_current = course_ == Course::kDealing && !has_news_;
  status.phase = course_ == Course::kEnded      ? MemberPhase::kFinished
                 : course_ != Course::kDealing  ? MemberPhase::kForming
                 : is_current && is_suspended() ? MemberPhase::kSuspended
                                                : MemberPhase::kSearching;
  const uint64_t values = std::min<uint64_t>(portions_.values_from(0), UINT32_MAX);
  status.closed_levels = std::min(furthest_line_, values);
  status.level = std::min(sweep_.totals().line, values);
  status.states = sweep_.found();
  status.states_per_second = states_per_second_;
  status.recoveries = history_.recoveries;
  status.failed_checks = history_.failed_checks;
  status.large = status.large || is_large();
  forecast(status);
  // An absence may have begun only when the next report was due.
  const uint64_t suspicion_us = tuning_.suspect_after_us + tuning_.suspect_after_us / kBeatsPerSuspicion;
  uint32_t busy = 0;
  for (const auto& [member, hand] : hands_) {
    status.group_memory_bytes += hand.memory_bytes;
    busy += hand.stays && hand.grants > 0 && !hand.is_idle ? 1 : 0;
    if (hand.silent_us >= suspicion_us && member != setup_.config.self) status.suspects.push_back(member);
    if (hand.stays && is_slow(hand)) status.slow.push_back(member);
    if (hand.stays) continue;
    const bool is_outdone = hand.base_line == 0 || hand.base_line < based_line_;
    if (course_ == Course::kEnded ||
        (is_current && hand.has_answered && hand.standing.checkpoint.line <= safekeeping_->secured_line() &&
         (status.phase == MemberPhase::kSuspended || (is_outdone && !needs(member))))) {
      status.released.push_back(member);
    }
  }
  // Near the end no newcomer would pay, but those that are at work still do.
  if (sweep_.totals().line >= kLeastLineToForecast)
    status.useful_members = std::max(status.useful_members, busy);
  status.useful_members = std::min(status.useful_members, spread_.most_members());
}

}  // namespace ringcheck::stretch

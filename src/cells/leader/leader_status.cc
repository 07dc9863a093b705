// What the leader tells the scheduler.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <iterator>
#include <ranges>
#include <tuple>

#include "cells/leader/leader.h"
#include "search/plan/forecast.h"

namespace ringcheck::cells {
namespace {

constexpr double kUsefulUs = 500'000;  // A member pays if it gets so much work.
constexpr double kLatelyUs = 2'000'000;
constexpr double kMostAhead = 8;  // Times the work so far.
constexpr double kManyCopiesFill = 0.2;
constexpr double kValuesOfAMember = 4;  // For ranges to pay.
constexpr double kRangesToJudge = 14;   // By their time.
constexpr uint64_t kStatesForAMean = 100'000;
constexpr size_t kLeastSpeeds = 3;
constexpr double kStragglersSpeed =
    0.25;                           // Of the median, for as long as a silent peer takes to be suspected.
constexpr double kRoomShare = 0.6;  // Of a member's memory and disk, since members fill unevenly.
constexpr uint64_t kLeastForecastLine = 4;
constexpr double kMostWidthOverMean = 1.5;
constexpr double kForecastMargin = 1.25;
constexpr size_t kLeastWatchedMembers = 16;
constexpr uint64_t kWaitingPerSearching = 4;

const char* words_for(Leader::Course course) {
  using enum Leader::Course;
  switch (course) {
    case kSurveying:
      return "surveys";
    case kRestoring:
      return "restores";
    case kTakingStock:
      return "takes stock";
    case kFencing:
      return "recovers";
    case kAuditing:
      return "ends an audit";
    case kEndingLap:
      return "ends a lap";
    default:
      return "searches";
  }
}

}  // namespace

// Work leaves a slow member by itself, but states for its cells still come, and hold their senders up. It
// must be slow both in states and in counted work, since some cells' states are dearer than others'.
void Leader::find_stragglers() {
  const auto least = [&](double Report::* rate) {
    std::vector<double> rates;
    for (const auto& [member, hand] : hands_) {
      if (hand.report.speed > 0) rates.push_back(hand.report.*rate);
    }
    const auto middle = rates.begin() + std::ssize(rates) / 2;
    std::ranges::nth_element(rates, middle);
    return rates.size() < kLeastSpeeds ? 0 : *middle * kStragglersSpeed;
  };
  const double least_speed = least(&Report::speed);
  const double least_pace = least(&Report::pace);
  for (const auto& [member, hand] : hands_) {
    if (hand.report.speed == 0 || least_speed == 0) continue;  // What an earlier lap has shown then stands.
    if (hand.report.speed < least_speed && hand.report.pace < least_pace) {
      slow_since_.try_emplace(member, now_us_);
    } else {
      slow_since_.erase(member);
    }
  }
}

bool Leader::is_straggler(MemberId member) const {
  if (has_poor_link(member)) return true;
  const auto found = slow_since_.find(member);
  return found != slow_since_.end() && acted_us_ - found->second >= setup_.config.tuning.suspect_after_us;
}

void Leader::add_up() {
  totals_ = {.lost = lost_.size()};
  uint64_t unfound = 0;
  for (const auto& [member, hand] : hands_) {
    totals_.found += hand.report.found + hand.report.refound;
    unfound += hand.report.unfound;
    totals_.expanded += hand.report.expanded;
    totals_.waiting += hand.report.waiting;
    totals_.measured += hand.report.measured;
    totals_.progress += hand.report.progress;
    totals_.searching_us += hand.report.searching_us;
    totals_.scouting_us += hand.report.scouting_us;
    totals_.backlog_us += hand.report.backlog_us;
    totals_.memory_bytes += hand.report.memory_bytes;
    if (hand.has_started()) totals_.least_band = std::min(totals_.least_band, hand.report.least_band);
    totals_.mean_fill += hand.report.fill / static_cast<double>(hands_.size());
    totals_.pinned_bands = std::max(totals_.pinned_bands, hand.report.pinned_bands);
    totals_.has_many_copies = totals_.has_many_copies || hand.report.copies_fill > kManyCopiesFill;
    totals_.has_full_disk = totals_.has_full_disk || hand.report.has_full_disk;
    totals_.expanding_us += hand.report.expanding_us;
    totals_.retired_bands = std::max(totals_.retired_bands, hand.report.retired_bands);
    totals_.has_debts = totals_.has_debts || hand.report.has_debts;
    totals_.is_short_of_memory = totals_.is_short_of_memory || hand.report.fill > kShortFill;
  }
  find_stragglers();
  find_poor_links();
  is_long_ = is_long_ || proves_long();
  most_memory_bytes_ = std::max(most_memory_bytes_, totals_.memory_bytes);
  totals_.found -= std::min(totals_.found, unfound);
  if (now_us_ - measured_us_ >= 2 * pace_.report_us && totals_.expanded != measured_.expanded)
    forecast(now_us_);
}

void Leader::forecast(uint64_t now_us) {
  const Totals before = std::exchange(measured_, totals_);
  const uint64_t passed_us = now_us - std::exchange(measured_us_, now_us);
  if (totals_.measured <= before.measured || totals_.progress < before.progress ||
      totals_.lost != before.lost)
    return;
  const auto states = static_cast<double>(totals_.measured - before.measured);
  const double share = before.measured == 0 ? 1 : std::min(1.0, static_cast<double>(passed_us) / kLatelyUs);
  states_per_second_ += share * (1e6 * states / static_cast<double>(passed_us) - states_per_second_);
  progress_ = static_cast<double>(totals_.progress - before.progress) / states;
  const auto worked_us = static_cast<double>(hints_.worked_us + totals_.searching_us);
  const auto last = static_cast<double>(setup_.config.final_progress);
  const double ahead = last == 0 ? 1 : std::clamp((last - progress_) / (progress_ + 1), 0.0, kMostAhead);
  const double value_us = ranges_ ? ranges_->hints().value_us : 0;
  ahead_us_ =
      std::max({worked_us * ahead, static_cast<double>(totals_.backlog_us), value_us * (last - progress_)});
  if (ranges_ && course_ == Course::kSearching) {
    const auto us = static_cast<double>(passed_us);
    spread_.add(
        {us, us * static_cast<double>(hands_.size()),
         static_cast<double>(totals_.expanding_us - std::min(totals_.expanding_us, before.expanding_us))},
        kRangesToJudge * static_cast<double>(setup_.config.tuning.range_us));
  }
  // It never falls, since a member that leaves takes its work with it.
  const double fed = std::max(static_cast<double>(totals_.backlog_us) / static_cast<double>(pace_.hungry_us),
                              ranges_ ? (last - progress_) / kValuesOfAMember : 0);
  useful_members_ =
      std::max(useful_members_, static_cast<uint32_t>(std::min({ahead_us_ / kUsefulUs, fed, 1e6})));
}

// As by levels.
bool Leader::proves_long() const {
  const auto limit_us = static_cast<double>(setup_.config.tuning.most_lost_us * assignment_.members.size());
  const auto done_us = static_cast<double>(hints_.worked_us + totals_.searching_us);
  return done_us >= 2 * limit_us || (done_us >= limit_us / 3 && done_us + ahead_us_ >= 4 * limit_us);
}

// From the values that have passed an audit. While a ring fills, each has far more states than those before,
// and nothing tells where that will end. The last ones have fewer, as fewer runs have messages left.
std::optional<StateRange> Leader::expected_states() const {
  const uint64_t line = lap_ ? lap_->bands.start_of(line_) : 0;
  const uint64_t last = setup_.config.final_progress;
  if (line < kLeastForecastLine || line >= last || course_ == Course::kEnded) return std::nullopt;
  const auto below = static_cast<double>(lap_->base.below.count + below_line_);
  const double mean = below / static_cast<double>(line);
  const double width = hints_.value_states;
  if (width == 0 || is_width_the_mean_ || width > kMostWidthOverMean * mean) return std::nullopt;
  const auto left = static_cast<double>(last + 1 - line);
  const double share_left = left / static_cast<double>(last + 1);
  const auto found = static_cast<double>(states());
  const double most = below + kForecastMargin * left * std::max(width, 2 * width - mean);
  if (found > most) return std::nullopt;
  return search::rounded_range(std::max(found, below + left * width * share_left * share_left / 2), most);
}

// One member can hold up a thousand, so the log says which, and what it has to do.
void Leader::note_waiting() {
  const uint64_t passed_us = now_us_ - std::max(watched_us_, begun_us_);
  if (now_us_ < begun_us_ || passed_us < setup_.config.tuning.suspect_after_us / 2 || !note_.empty()) return;
  watched_us_ = now_us_;
  const uint64_t before_us = std::exchange(watched_searching_us_, totals_.searching_us);
  const uint64_t searched_us = totals_.searching_us - (before_us > totals_.searching_us ? 0 : before_us);
  if (hands_.size() < kLeastWatchedMembers || kWaitingPerSearching * searched_us > passed_us * hands_.size())
    return;
  const auto count = [&](const auto& holds) {
    return std::ranges::count_if(hands_ | std::views::values, holds);
  };
  const auto tell_of_most = [&](const auto& measure) {
    const auto& [member, hand] =
        *std::ranges::max_element(hands_, {}, [&](const auto& entry) { return measure(entry.second); });
    return fmt::format("{:04x}, last heard {} ms ago, with {} ms of work, {} states ahead and {} MiB",
                       member & UINT16_MAX, (now_us_ - std::max(hand.heard_us, begun_us_)) / 1000,
                       hand.report.backlog_us / 1000, hand.report.ahead, hand.report.memory_bytes >> 20);
  };
  std::string doing = words_for(course_);
  if (saving_.is_held) doing += ", held";
  if (saving_.stage != Saving::kNone) doing += ", saving";
  const auto silence = [](const Hand& hand) {
    return std::tuple(!hand.has_obeyed(), !hand.report.is_idle, ~hand.heard_us);
  };
  note_ = fmt::format("has mostly waited for {} ms, and now {}, at band {} of {}: ", passed_us / 1000, doing,
                      line_, horizon_);
  note_ += fmt::format("of {} members, {} are busy and {} owe an answer; ", hands_.size(),
                       count([](const Hand& hand) { return !hand.report.is_idle; }),
                       count([](const Hand& hand) { return !hand.has_obeyed(); }));
  note_ += fmt::format("the most silent is {}; the busiest is {}", tell_of_most(silence),
                       tell_of_most([](const Hand& hand) { return hand.report.backlog_us; }));
  if (course_ == Course::kEndingLap) note_ += "; " + bases_.describe(next_base_);
}

SearchOutcome Leader::outcome_so_far(std::string reason, Cause cause) const {
  return {.cause = cause,
          .reason = std::move(reason),
          .states = states(),
          .unordered = true,
          .recoveries = recoveries_,
          .workers = most_members_};
}

// Until it searches, its disks have all that it has, unless that is a base.
bool Leader::is_suspended() const {
  return assignment_.suspend && ((course_ < Course::kTakingStock && furthest_line_ == 0) ||
                                 !setup_.has_log() || (saving_.stage == Saving::kNone && saving_.is_current));
}

bool Leader::is_released(MemberId leaver) const {
  if (course_ == Course::kEnded || (is_in_epoch() && lost_.contains(leaver))) return true;
  const auto hand = hands_.find(leaver);
  return is_in_epoch() && course_ >= Course::kSearching && hand != hands_.end() &&
         hand->second.has_answered() && !hand->second.has_started() && !has_last_copy(leaver) &&
         !saving_.has_late_offer && !(saving_.is_owed && !hand->second.labels.empty()) &&
         !is_hoped_for(hand->second);
}

// Where values are shared, the line can lag far behind most of the work.
uint32_t Leader::level() const {
  const uint32_t line = lap_ ? lap_->bands.start_of(std::max(line_, totals_.retired_bands)) : furthest_line_;
  const bool has_mean = !ranges_ && totals_.expanded >= kStatesForAMean;
  return std::max(line, has_mean ? static_cast<uint32_t>(progress_) : 0);
}

void Leader::describe(MemberStatus& status) const {
  status.phase = course_ == Course::kEnded                            ? MemberPhase::kFinished
                 : course_ == Course::kNeedsRoom                      ? MemberPhase::kNeedsRoom
                 : is_suspended()                                     ? MemberPhase::kSuspended
                 : course_ >= Course::kSearching || unsaved_since_us_ ? MemberPhase::kSearching
                                                                      : MemberPhase::kForming;
  status.closed_levels = status.level = level();
  status.states = course_ < Course::kSearching
                      ? std::max({states(), earlier_states_, saving_.restored_states})
                      : states();
  if (course_ == Course::kEnded) status.states = std::max(status.states, outcome_.states);
  status.width = totals_.waiting;
  status.expected_states = expected_states();
  status.is_long = is_long_;
  status.states_per_second = states_per_second_;
  status.ahead_s = ahead_us_ / 1e6;
  if (totals_.expanded > 0)
    status.state_s = static_cast<double>(totals_.searching_us) / 1e6 / static_cast<double>(totals_.expanded);
  const auto members = static_cast<double>(std::max<size_t>(hands_.size(), 1));
  const uint64_t unsaved_us = totals_.searching_us - std::min(totals_.searching_us, saving_.searching_us);
  const bool is_saved = course_ < Course::kTakingStock || (saving_.is_current && saving_.is_whole);
  status.redo_s = !is_suspended() ? static_cast<double>(totals_.searching_us) / 1e6 / members / members
                  : is_saved      ? 0
                                  : static_cast<double>(unsaved_us) / 1e6 / members;
  status.group_memory_bytes = totals_.memory_bytes;
  status.recoveries = recoveries_;
  status.failed_checks = failed_checks_;
  const SearchTuning& tuning = setup_.config.tuning;
  status.large =
      states() >= tuning.large_states || hints_.worked_us + totals_.searching_us >= tuning.large_us;
  const double room_bytes = kRoomShare * static_cast<double>(setup_.usable_bytes());
  status.needed_members =
      static_cast<uint32_t>(std::max(1.0, std::ceil(static_cast<double>(totals_.memory_bytes) / room_bytes)));
  if (course_ == Course::kNeedsRoom)
    status.needed_members = std::max<uint32_t>(status.needed_members, 2 * assignment_.members.size());
  status.useful_members = std::max(std::min(useful_members_, ranges_ ? spread_.most_members() : UINT32_MAX),
                                   status.needed_members);
  for (const auto& [member, hand] : hands_) {
    if (is_straggler(member) && !is_benched(member)) status.slow.push_back(member);
  }
  for (const auto& [member, until_us] : benched_) {
    if (is_benched(member)) status.slow.push_back(member);
  }
  status.suspects.assign(silent_.begin(), silent_.end());
  std::ranges::copy_if(assignment_.leaving, std::back_inserter(status.released),
                       [&](MemberId leaver) { return is_released(leaver); });
}

}  // namespace ringcheck::cells

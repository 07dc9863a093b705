// What the leader tells the scheduler.
#include <algorithm>
#include <cmath>
#include <iterator>

#include "cells/leader/leader.h"

namespace ringcheck::cells {
namespace {

constexpr double kUsefulUs = 500'000;  // A member pays if it gets so much work.
constexpr double kLatelyUs = 2'000'000;
constexpr double kMostAhead = 8;  // Times the work so far.
constexpr double kManyCopiesFill = 0.2;
constexpr double kValuesOfAMember = 4;  // For ranges to pay.
constexpr size_t kLeastSpeeds = 3;
constexpr double kStragglersSpeed =
    0.25;                           // Of the median, for as long as a silent peer takes to be suspected.
constexpr double kRoomShare = 0.6;  // Of a member's memory and disk, since members fill unevenly.

}  // namespace

// Work leaves a slow member by itself, but states for its cells still come, and hold their senders up. Speed
// is in counted work, since some cells' states are dearer than others'.
void Leader::find_stragglers() {
  std::vector<double> speeds;
  for (const auto& [member, hand] : hands_) {
    if (hand.report.speed > 0) speeds.push_back(hand.report.speed);
  }
  const auto middle = speeds.begin() + std::ssize(speeds) / 2;
  std::ranges::nth_element(speeds, middle);
  const double least = speeds.size() < kLeastSpeeds ? 0 : *middle * kStragglersSpeed;
  for (auto& [member, hand] : hands_) {
    if (hand.report.speed == 0 || hand.report.speed >= least || hand.swift_us == 0) hand.swift_us = now_us_;
  }
}

void Leader::add_up() {
  totals_ = {};
  uint64_t unfound = 0;
  for (const auto& [member, hand] : hands_) {
    totals_.found += hand.report.found;
    unfound += hand.report.unfound;
    totals_.expanded += hand.report.expanded;
    totals_.progress += hand.report.progress;
    totals_.searching_us += hand.report.searching_us;
    totals_.scouting_us += hand.report.scouting_us;
    totals_.backlog_us += hand.report.backlog_us;
    totals_.memory_bytes += hand.report.memory_bytes;
    if (hand.has_started()) totals_.least_band = std::min(totals_.least_band, hand.report.least_band);
    totals_.mean_fill += hand.report.fill / static_cast<double>(hands_.size());
    totals_.pinned_bands = std::max(totals_.pinned_bands, hand.report.pinned_bands);
    totals_.has_many_copies = totals_.has_many_copies || hand.report.copies_fill > kManyCopiesFill;
    totals_.is_short_of_memory = totals_.is_short_of_memory || hand.report.fill > kShortFill;
  }
  find_stragglers();
  most_memory_bytes_ = std::max(most_memory_bytes_, totals_.memory_bytes);
  totals_.found -= std::min(totals_.found, unfound);
  if (now_us_ - measured_us_ >= 2 * pace_.report_us && totals_.expanded != measured_.expanded)
    forecast(now_us_);
}

void Leader::forecast(uint64_t now_us) {
  const Totals before = std::exchange(measured_, totals_);
  const uint64_t passed_us = now_us - std::exchange(measured_us_, now_us);
  if (totals_.expanded <= before.expanded || totals_.progress < before.progress) return;
  const auto states = static_cast<double>(totals_.expanded - before.expanded);
  const double share = before.expanded == 0 ? 1 : std::min(1.0, static_cast<double>(passed_us) / kLatelyUs);
  states_per_second_ += share * (1e6 * states / static_cast<double>(passed_us) - states_per_second_);
  progress_ = static_cast<double>(totals_.progress - before.progress) / states;
  const auto worked_us = static_cast<double>(hints_.worked_us + totals_.searching_us);
  const auto last = static_cast<double>(setup_.config.final_progress);
  const double ahead = last == 0 ? 1 : std::clamp((last - progress_) / (progress_ + 1), 0.0, kMostAhead);
  const double value_us = ranges_ ? ranges_->hints().value_us : 0;
  ahead_us_ =
      std::max({worked_us * ahead, static_cast<double>(totals_.backlog_us), value_us * (last - progress_)});
  // It never falls, since a member that leaves takes its work with it.
  const double fed = std::max(static_cast<double>(totals_.backlog_us) / static_cast<double>(pace_.hungry_us),
                              ranges_ ? (last - progress_) / kValuesOfAMember : 0);
  useful_members_ =
      std::max(useful_members_, static_cast<uint32_t>(std::min({ahead_us_ / kUsefulUs, fed, 1e6})));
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
         !saving_.has_late_offer && !(saving_.is_owed && hand->second.is_restoring);
}

void Leader::describe(MemberStatus& status) const {
  status.phase = course_ == Course::kEnded                            ? MemberPhase::kFinished
                 : course_ == Course::kNeedsRoom                      ? MemberPhase::kNeedsRoom
                 : is_suspended()                                     ? MemberPhase::kSuspended
                 : course_ >= Course::kSearching || unsaved_since_us_ ? MemberPhase::kSearching
                                                                      : MemberPhase::kForming;
  status.closed_levels = status.level = static_cast<uint32_t>(progress_);
  status.states = course_ < Course::kSearching ? std::max(states(), earlier_states_) : states();
  status.width = totals_.found - std::min(totals_.found, totals_.expanded);
  status.states_per_second = states_per_second_;
  status.ahead_s = ahead_us_ / 1e6;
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
  status.useful_members = std::max(useful_members_, status.needed_members);
  for (const auto& [member, hand] : hands_) {
    if (hand.swift_us != 0 && acted_us_ - hand.swift_us >= tuning.suspect_after_us)
      status.slow.push_back(member);
  }
  std::ranges::copy_if(assignment_.leaving, std::back_inserter(status.released),
                       [&](MemberId leaver) { return is_released(leaver); });
}

}  // namespace ringcheck::cells

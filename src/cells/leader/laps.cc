// How the leader begins a lap, keeps its base, moves its line, and ends it. See common/lap.h.
#include <fmt/format.h>

#include <algorithm>

#include "base/failed_check.h"
#include "cells/leader/leader.h"

namespace ringcheck::cells {
namespace {

constexpr uint64_t kMostRedoneShare = 16;  // Of the states that a lap has expanded.
constexpr uint32_t kDueValues = 2;         // Above the line, while memory is short.
constexpr uint32_t kDealtBands = 8;        // Above the line, in any case.
constexpr uint64_t kLapsPerMostLost = 2;   // A lap goes on to the end of the bands that it has begun.
constexpr uint64_t kCalmGapsPerAudit = 4;

}  // namespace

bool Leader::has_heard_all() const {
  return std::ranges::all_of(hands_, [&](const auto& entry) { return bases_.has_heard(entry.first); });
}

// It waits only for a base that it has heard of. One that turns up later is taken up then.
bool Leader::awaits_base() {
  furthest_line_ = std::max(furthest_line_, bases_.furthest_line());
  return bases_.furthest_whole().line < furthest_line_ && !has_heard_all();
}

void Leader::choose_lap() {
  const Model& model = *setup_.model;
  Base base = bases_.furthest_whole();
  if (base.line == 0) {
    base.entries =
        shard::Fingerprinter(model.state_words(), model.progress_fields()).tally(model.initial_state());
    base.id = base.checksum();
  }
  enter_lap(plan_lap(std::move(base), setup_.config, first_members_, is_tight_));
}

void Leader::enter_lap(const Lap& lap) {
  lap_ = lap;
  hints_ = lap.base.hints;
  furthest_line_ = lap.base.line;
  due_bands_ = horizon_ = lap.horizon;
  ranges_.reset();
  if (lap.by_ranges) ranges_.emplace(setup_.config, lap, tree_);
}

std::vector<MemberId> Leader::stayers() const {
  std::vector<MemberId> members = assignment_.members;
  std::erase_if(members, [&](MemberId member) {
    return !bases_.has_heard(member) || !hands_.at(member).has_started() || hands_.at(member).is_leaving;
  });
  std::ranges::sort(members);
  return members;
}

bool Leader::secure(const Base& base) {
  return !setup_.has_log() ||
         bases_.secure(base, stayers(), [&](MemberId to, const Order& copy) { order(to, copy, false); });
}

bool Leader::has_last_copy(MemberId leaver) const {
  return bases_.has_last_copy(lap_->base, leaver, [&](MemberId other) {
    return !hands_.at(other).is_leaving || hands_.at(other).has_started();
  });
}

// False if the search must start afresh. All that have answered, and are needed, have started by now.
bool Leader::keep_base() {
  if (!std::exchange(have_bases_changed_, false)) return true;
  if (bases_.furthest_whole().line > lap_->bands.start_of(line_)) {
    furthest_line_ = bases_.furthest_line();
    start_afresh("a later base has turned up");
    return false;
  }
  for (const auto& [member, hand] : hands_) {
    if (!hand.has_started()) bases_.forget(member);
  }
  if (!bases_.is_whole(lap_->base)) {
    ++recoveries_;
    start_afresh("a piece of its base is lost");
    return false;
  }
  bases_.file(lap_->base, [&](MemberId to, const Order& file) { order(to, file); });
  is_base_secure_ = secure(lap_->base);
  return true;
}

bool Leader::has_ranges_to_deal() const {
  return ranges_ && ranges_->next_band() < std::min(due_bands_, line_ + kDealtBands);
}

void Leader::deal_ranges() {
  const auto give = [&](MemberId to, RangeOrder range) {
    range.move.version = std::max(range.move.version, least_version_);
    order(to, range);
  };
  std::vector<MemberId> members = stayers();
  spare_some(members);
  for (const MemberId member : members) {
    Hand& hand = hands_.at(member);
    if (!has_ranges_to_deal() || !hand.report.is_idle || !hand.shows_backlog() ||
        hand.report.orders < hand.dealt_at)
      continue;
    give(member, ranges_->deal(member, hand.report, members.size(), horizon_));
    hand.dealt_at = hand.orders;
  }
  while (ranges_->next_band() >= horizon_ && ranges_->next_band() < lap_->bands.count)
    give(setup_.config.self, ranges_->deal_whole(setup_.config.self));
  // States may be waiting for that news, although all seem idle.
  if (!has_ranges_to_deal() && !untold_.empty() && has_all_obeyed()) tell_all({});
}

bool Leader::has_short_values() const {
  const Hints& hints = ranges_ ? ranges_->hints() : hints_;
  return (ranges_ || hints.value_states > 0) &&
         plan_lap({.hints = hints}, setup_.config, hands_.size(), false).by_ranges;
}

// That frees the copies, and lets the next lap have narrower bands, or values that all members share. Where
// ranges are short it costs little, and is the way to see leavers off, to take back those that were left out,
// and to put the work where no loss reaches it.
bool Leader::should_end_early() const {
  if (totals_.is_short_of_memory && (totals_.has_many_copies || lap_->bands.shift > 0)) return true;
  if (totals_.has_full_disk) return true;  // It has no checkpoints, and the next shortage may be its last.
  if (is_outgrown_) return true;
  if (!has_short_values()) return ranges_.has_value();
  if (std::ranges::any_of(assignment_.members, [&](MemberId member) { return lost_.contains(member); }))
    return true;
  const auto is_leaver = [](const auto& entry) {
    return entry.second.is_leaving && entry.second.has_started();
  };
  return ranges_ &&
         (std::ranges::any_of(hands_, is_leaver) ||
          (setup_.has_log() && now_us_ - begun_us_ >= setup_.config.tuning.most_lost_us / kLapsPerMostLost));
}

// What has been expanded from there on goes into the base, and is expanded again.
uint32_t Leader::soonest_horizon() const {
  uint32_t horizon = horizon_;
  // Ranges with poor seeds are dealt far ahead of the real work, which could take minutes to pass them all.
  const bool ends_ranges = ranges_ && now_us_ - begun_us_ < setup_.config.tuning.most_lost_us * 2 / 3;
  for (uint64_t redone = 0; horizon > std::max(line_ + 1, audited_line_); --horizon) {
    for (const auto& [member, hand] : hands_)
      redone += hand.report.expanded_by_band.empty() ? 0 : hand.report.expanded_by_band[horizon - 1];
    if (redone * kMostRedoneShare > totals_.expanded || (ends_ranges && horizon <= ranges_->untouched_band()))
      break;
  }
  return horizon;
}

// Members that run ahead keep the line from moving, which matters only when memory is short. An audit that
// is tried while states are still on their way just fails, and is tried again.
void Leader::sweep() {
  const bool is_short = totals_.is_short_of_memory || is_tight_;
  if (is_short) short_us_ = now_us_;
  const uint32_t before = horizon_;
  if (should_end_early()) horizon_ = std::min(horizon_, soonest_horizon());
  horizon_ = std::max(horizon_, totals_.pinned_bands);
  const bool holds_back = is_short || (due_bands_ < horizon_ && now_us_ - short_us_ < pace_.report_us);
  const uint32_t due_bands =
      holds_back ? std::min(line_ + (lap_->bands.shift > 0 ? 1 : kDueValues), horizon_) : horizon_;
  if (std::exchange(due_bands_, due_bands) != due_bands || horizon_ != before) tell_all({});
  const uint32_t line = std::min(least_band(), horizon_ - 1);
  const uint64_t gap_us = news_gap_us() * (is_short || ranges_ ? 1 : kCalmGapsPerAudit);
  if (audited_line_ == 0 && line > line_ && now_us_ - audited_us_ >= gap_us) call_audit(line, false);
}

uint32_t Leader::least_band() const {
  return std::min({totals_.least_band, horizon_, ranges_ ? ranges_->next_band() : horizon_});
}

void Leader::move_line(uint32_t line, uint64_t states) {
  if (line > line_ && states > below_line_) {
    hints_.value_states = static_cast<double>(states - below_line_) /
                          static_cast<double>(lap_->bands.start_of(line) - lap_->bands.start_of(line_));
    hints_.value_us = hints_.value_states * static_cast<double>(totals_.searching_us - totals_.scouting_us) /
                      static_cast<double>(totals_.expanded + 1);
    if (ranges_) ranges_->learn(hints_);
    below_line_ = states;
    is_width_the_mean_ = lap_->bands.start_of(line_) == 0;
  }
  if (line > line_) fruitless_dismissals_ = 0;
  line_ = std::max(line_, line);
  for (const auto& [member, hand] : hands_) {
    if (hand.audited_at > 0) order(member, RetireOrder{}, false);
  }
}

// The audit has passed at the horizon. The epoch goes on until the next base is secure, so a loss until then
// is like any other.
void Leader::end_lap(const Statement& total) {
  const Base& base = lap_->base;
  check_own_work(base.is_intact(), "the totals of earlier laps have changed in memory");
  Base next{.below = base.below + total.tables,
            .entries = total.ahead,
            .transitions = base.transitions + total.transitions,
            .coverage = base.coverage,
            .salt = link_weight(setup_.config.self, now_us_)};
  search::add_coverage(total.coverage, next.coverage);
  if (next.entries.count == 0) return conclude(next);
  move_line(horizon_, total.tables.count);
  next.line = lap_->bands.start_of(horizon_);
  next.id = next.checksum();
  next.hints = ranges_ ? ranges_->hints() : hints_;
  next.hints.lap_us = now_us_ - begun_us_;
  next.hints.worked_us = hints_.worked_us + totals_.searching_us;
  for (const auto& [member, hand] : hands_) {
    if (hand.audited_at > 0) order(member, PieceOrder{next});
  }
  next_base_ = std::move(next);
  course_ = Course::kEndingLap;
}

void Leader::finish_lap() {
  if (!bases_.is_whole(next_base_)) {
    if (has_all_obeyed()) suffer({search::Setback::kFailedCheck, "the pieces of a base do not add up"});
    return;
  }
  if (!std::exchange(have_bases_changed_, false)) return;
  if (!stayers().empty() && !secure(next_base_)) return;
  furthest_line_ = next_base_.line;
  unsaved_since_us_ = saving_.since_us;
  course_ = Course::kNeedsEpoch;
}

}  // namespace ringcheck::cells

#include "cells/leader/ranges.h"

#include <algorithm>
#include <cmath>

namespace ringcheck::cells {
namespace {

constexpr double kBytesOfAState = 64;
// Parts of a member's memory.
constexpr double kRangesPerMemory = 16;
constexpr double kBandsPerMemory = 8;

constexpr double kRangesOfABand = 3;  // For each member.
constexpr double kMostRangeValues = 1024;
// By their time. A larger value is shared by the group, but a large group would mostly wait for its messages.
constexpr double kMostRangesOfAValue = 4;
constexpr double kMostRangesInALargeGroup = 6;
constexpr double kMembersPerRange = 16;
constexpr double kValuesForRanges = 4;     // For each member. With fewer, values of unknown size are shared.
constexpr double kRangesOfAWideBand = 16;  // By their time, for each member.
constexpr uint64_t kFirstWideValues = 2;   // Of a band, while nothing is known.

constexpr double kRoundsLeft = 2;     // Ranges shrink so that each member has so many to come in the lap,
constexpr double kMostShrinking = 8;  // but only by this factor.
constexpr double kNewShare = 0.25;    // Of the last range, in what is expected of the next.
constexpr double kScoutShare = 0.02;
constexpr double kLeastScoutStates = 500;
constexpr double kMostScoutStates = 200'000;

// So many values give one member that much work, and fit into that part of its memory.
double values_for(const Hints& hints, const MemberConfig& config, double ranges, double parts) {
  const double states = static_cast<double>(config.memory_bytes) / parts / kBytesOfAState;
  return std::min(ranges * static_cast<double>(config.tuning.range_us) / std::max(hints.value_us, 1.0),
                  states / std::max(hints.value_states, 1.0));
}

double range_values(const Hints& hints, const MemberConfig& config) {
  if (hints.value_states == 0) return 1;
  return std::clamp(values_for(hints, config, 1, kRangesPerMemory), 1.0, kMostRangeValues);
}

}  // namespace

Lap plan_lap(Base base, const MemberConfig& config, size_t members, bool is_tight) {
  const Hints& hints = base.hints;
  const auto group = static_cast<double>(members);
  const uint64_t last = std::max<uint64_t>(shard::capped_progress(config.final_progress), base.line);
  const bool has_values = static_cast<double>(last - base.line) >= kValuesForRanges * group;
  const bool is_known = hints.value_states > 0;
  const double most_ranges =
      std::clamp(group / kMembersPerRange, kMostRangesOfAValue, kMostRangesInALargeGroup);
  const bool by_ranges = !is_tight && config.final_progress >= config.tuning.long_progress &&
                         (has_values || is_known) &&
                         values_for(hints, config, most_ranges, kBandsPerMemory) >= 1;
  const double values = is_tight    ? 1
                        : by_ranges ? 2 * group * kRangesOfABand * range_values(hints, config) - 1
                        : is_known  ? group * values_for(hints, config, kRangesOfAWideBand, kBandsPerMemory)
                                    : kFirstWideValues;
  const auto shift = static_cast<uint32_t>(std::log2(std::max(values, 1.0)));
  const Bands all = Bands::between(base.line, last);
  const Bands bands = all.shift <= shift ? all : Bands{base.line, shift, kMostBands};
  return {std::move(base), bands, all.shift <= shift ? all.count : kMostBands - 1, by_ranges};
}

search::Values Ranges::values_of(Node leaf) const {
  const Region region(tree_.path_to(leaf));
  const uint64_t low = std::max(region.least_progress(), bands_.low);
  return {low, std::clamp<uint64_t>(config_.final_progress, low, region.most_progress()) + 1};
}

void Ranges::list_unowned() {
  unowned_.clear();
  for (uint32_t band = 0; band < bands_.count; ++band) {
    for (const Node leaf : tree_.leaves_of(tree_.follow(kRoot, bands_.path_to(band)))) {
      if (tree_.owner(leaf) == kNobody) {
        unowned_.push_back(leaf);
      } else {
        untouched_band_ = std::max(untouched_band_, band + 1);
      }
    }
  }
}

uint32_t Ranges::next_band() const {
  return unowned_.empty() ? bands_.count : bands_.of(values_of(unowned_.front()).low);
}

void Ranges::take(MemberId from, const Report& report) {
  if (report.milestone && (!hints_.milestone || report.milestone->progress > hints_.milestone->progress))
    hints_.milestone = report.milestone;
  const auto found = dealt_.find(from);
  if (found == dealt_.end() || found->second.values == 0) return;
  Dealt& dealt = found->second;
  const auto values = static_cast<double>(dealt.values);
  const double states = static_cast<double>(report.found - dealt.found + 1) / values;
  const double took_us =
      static_cast<double>(report.searching_us - report.scouting_us - dealt.searching_us) / values;
  // One that is still open shows only that values have grown.
  const bool has_ended = report.is_idle && tree_.owner(dealt.leaf) != kNobody;
  if (has_ended) dealt.values = 0;
  if (!has_ended && (hints_.value_states == 0 || states < 2 * hints_.value_states)) return;
  const double share = hints_.value_states == 0 || states > 2 * hints_.value_states ? 1 : kNewShare;
  hints_.value_states += share * (states - hints_.value_states);
  hints_.value_us += share * (took_us - hints_.value_us);
  learn(audited_);
}

// A range with poor seeds seems small until its entries come.
void Ranges::learn(const Hints& audited) {
  audited_ = audited;
  hints_.value_states = std::max(hints_.value_states, audited.value_states);
  hints_.value_us = std::max(hints_.value_us, audited.value_us);
}

RangeOrder Ranges::deal_whole(MemberId to) {
  const Node leaf = unowned_.front();
  unowned_.pop_front();
  return {{tree_.path_to(leaf), to, tree_.version(leaf) + 1}};
}

RangeOrder Ranges::deal(MemberId to, const Report& report, size_t members, uint32_t horizon) {
  search::Values values = values_of(unowned_.front());
  const auto group = static_cast<double>(members);
  const uint64_t end = horizon < bands_.count ? bands_.start_of(horizon) : config_.final_progress + 1;
  const double usual = range_values(hints_, config_);
  const double late = static_cast<double>(end - std::min(end, values.low)) / group / kRoundsLeft;
  // The first values are small, since the ring is not yet full.
  const double trusted = 1 + static_cast<double>(values.low) / group;
  const double most = std::min({usual, std::max(late, usual / kMostShrinking), trusted});
  while (static_cast<double>(values.high - values.low) > std::max(1.0, most * std::sqrt(2.0))) {
    const Test middle = Test::of_progress((values.low + values.high) / 2);
    const Node whole = unowned_.front();
    unowned_.front() = tree_.follow(whole, {{middle, true}});
    unowned_.push_front(tree_.child(whole, false));
    values = values_of(unowned_.front());
  }
  dealt_[to] = {unowned_.front(), values.high - values.low, report.found,
                report.searching_us - report.scouting_us};
  untouched_band_ = std::max(untouched_band_, next_band() + 1);
  RangeOrder order = deal_whole(to);
  if (members == 1 || values.low == bands_.low) return order;
  const double states = kScoutShare * hints_.value_states * static_cast<double>(values.high - values.low);
  order.aim = {values, static_cast<uint64_t>(std::clamp(states, kLeastScoutStates, kMostScoutStates)),
               hints_.milestone};
  return order;
}

}  // namespace ringcheck::cells

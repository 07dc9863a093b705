// Which members the leader tells to give cells to which: those with plenty of work to those that are short of
// it, and those that are short of room to those with the most.
//
// A gift leaves its copy behind, so it frees little at once. What moves is the growth to come: the cells in
// which states are waiting.
//
// Nobody is short of work in a band that is not due, so those are evened out by their states. One member
// could otherwise get all that enter a band, and with them a whole base as its piece.
#include <algorithm>
#include <queue>

#include "cells/leader/leader.h"

namespace ringcheck::cells {
namespace {

constexpr double kCrowdedOverMean = 1.25;
constexpr double kAheadOverMean = 1.5;
constexpr uint64_t kLeastAheadPerCell = 16;  // Of SearchTuning::cell_states. Fewer are not worth a gift.

}  // namespace

void Leader::order_gift(MemberId giver, MemberId to, bool is_ahead) {
  Hand& hand = hands_.at(to);
  hand.giver = giver;
  hand.asked = hand.report.answers + 1;
  order(giver, GiftOrder{to, is_ahead});
}

bool Leader::is_crowded(const Hand& hand) const {
  return hand.report.fill > std::max(kShortFill, kCrowdedOverMean * totals_.mean_fill);
}

bool Leader::may_be_given(MemberId member, const Hand& hand) const {
  return hand.shows_backlog() && hand.giver == 0 && !hand.is_leaving && !is_crowded(hand) &&
         !is_spared(member);
}

void Leader::relieve_crowded() {
  std::vector<std::pair<double, MemberId>> roomy;
  for (const auto& [member, hand] : hands_) {
    if (may_be_given(member, hand) && hand.report.fill < totals_.mean_fill)
      roomy.emplace_back(hand.report.fill, member);
  }
  std::ranges::sort(roomy, std::greater());
  for (auto& [member, hand] : hands_) {
    if (roomy.empty() || !is_crowded(hand) || !hand.has_obeyed() || hand.report.backlog_us < pace_.rich_us ||
        now_us_ - hand.relieved_us < pace_.gift_us)
      continue;
    hand.relieved_us = now_us_;
    order_gift(member, roomy.back().second);
    roomy.pop_back();
  }
}

void Leader::even_out_ahead() {
  std::vector<std::pair<uint64_t, MemberId>> poor;
  double mean = 0;
  for (const auto& [member, hand] : hands_) {
    mean += static_cast<double>(hand.report.ahead) / static_cast<double>(hands_.size());
    if (may_be_given(member, hand)) poor.emplace_back(hand.report.ahead, member);
  }
  const uint64_t most =
      static_cast<uint64_t>(kAheadOverMean * mean) + setup_.config.tuning.cell_states / kLeastAheadPerCell;
  std::ranges::sort(poor, std::greater());
  for (auto& [member, hand] : hands_) {
    if (poor.empty() || 2 * poor.back().first > hand.report.ahead || hand.report.ahead <= most ||
        hand.report.ahead == hand.offered_ahead || !hand.has_obeyed() ||
        now_us_ - hand.relieved_us < pace_.gift_us)
      continue;
    hand.offered_ahead = hand.report.ahead;
    hand.relieved_us = now_us_;
    order_gift(member, poor.back().second, true);
    poor.pop_back();
  }
}

void Leader::balance() {
  std::vector<std::pair<uint64_t, MemberId>> hungry;
  std::priority_queue<std::pair<uint64_t, MemberId>> rich;
  for (auto& [member, hand] : hands_) {
    if (hand.report.answers >= hand.asked) hand.giver = 0;
    if (!hand.shows_backlog()) continue;
    const bool is_hungry = hand.report.backlog_us < pace_.hungry_us && !has_ranges_to_deal();
    if (is_hungry && may_be_given(member, hand)) hungry.emplace_back(hand.report.backlog_us, member);
    if (hand.report.backlog_us >= pace_.rich_us && hand.has_obeyed())
      rich.emplace(hand.report.backlog_us, member);
  }
  std::ranges::sort(hungry);
  for (const auto& [backlog_us, member] : hungry) {
    if (rich.empty()) break;
    const auto [plenty_us, giver] = rich.top();
    rich.pop();
    if (plenty_us / 2 >= pace_.rich_us) rich.emplace(plenty_us / 2, giver);
    order_gift(giver, member);
  }
  even_out_ahead();
  if (totals_.is_short_of_memory) relieve_crowded();
}

}  // namespace ringcheck::cells

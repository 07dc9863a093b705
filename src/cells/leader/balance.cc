// Which members the leader tells to give cells to which: those with plenty of work to those that are short of
// it, and those that are short of room to those with the most.
//
// A gift leaves its copy behind, so it frees little at once. What moves is the growth to come: the cells in
// which states are waiting.
#include <algorithm>
#include <queue>

#include "cells/leader/leader.h"

namespace ringcheck::cells {
namespace {

constexpr double kCrowdedOverMean = 1.25;

}  // namespace

void Leader::order_gift(MemberId giver, MemberId to) {
  Hand& hand = hands_.at(to);
  hand.giver = giver;
  hand.asked = hand.report.answers + 1;
  order(giver, GiftOrder{to});
}

bool Leader::is_crowded(const Hand& hand) const {
  return hand.report.fill > std::max(kShortFill, kCrowdedOverMean * totals_.mean_fill);
}

bool Leader::may_be_given(MemberId member, const Hand& hand) const {
  return hand.shows_backlog() && hand.giver == 0 && !is_crowded(hand) &&
         (member != setup_.config.self || hands_.size() < kMembersOfAFreeLeader);
}

void Leader::relieve_crowded() {
  std::vector<std::pair<double, MemberId>> roomy;
  for (const auto& [member, hand] : hands_) {
    if (may_be_given(member, hand) && !hand.is_leaving && hand.report.fill < totals_.mean_fill)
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
  if (totals_.is_short_of_memory) relieve_crowded();
}

}  // namespace ringcheck::cells

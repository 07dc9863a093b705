#include "stretch/dealer/safekeeping.h"

#include <algorithm>
#include <array>
#include <tuple>
#include <utility>

#include "search/plan/keepers.h"

namespace ringcheck::stretch {
namespace {

constexpr uint64_t kCheckpointsPerMostLost = 15;
constexpr uint64_t kMostGapsOnItsWay = 5;  // A checkpoint that takes longer is no longer waited for.

}  // namespace

MemberId best_holder(const Hands& hands) {
  const auto merit = [](const Hands::value_type& entry) {
    const Hand& hand = entry.second;
    return std::tuple(hand.is_silent ? 0 : hand.standing.checkpoint.line, hand.stays,
                      hand.standing.room_bytes);
  };
  const auto best = std::ranges::max_element(hands, {}, merit);
  return std::get<0>(merit(*best)) > 0 ? best->first : 0;
}

uint64_t Safekeeping::gap_us() const { return tuning_.most_lost_us / kCheckpointsPerMostLost; }

bool Safekeeping::is_at_rest(uint64_t now_us) const {
  return secured_line_ >= newest_line_ &&
         (secured_line_ >= chosen_line_ || now_us - chosen_us_ >= kMostGapsOnItsWay * gap_us());
}

bool Safekeeping::chooses(uint64_t line, bool is_last, uint64_t now_us) {
  const uint64_t usual_us = expects_loss_ ? std::min(gap_us(), chosen_us_ - begun_us_) : gap_us();
  const uint64_t wait_us = is_at_rest(now_us) ? usual_us : kMostGapsOnItsWay * gap_us();
  if (!is_last && now_us - chosen_us_ < wait_us) return false;
  chosen_line_ = line;
  chosen_us_ = now_us;
  return true;
}

void Safekeeping::pick_keepers(const Hands& hands) {
  keepers_.clear();
  if (able_.empty()) return;
  std::map<std::string_view, uint32_t> numbers;
  std::vector<uint32_t> domains;
  std::array<std::vector<uint32_t>, 1> holders;
  for (const MemberId member : able_) {
    const Standing& standing = hands.at(member).standing;
    if (standing.checkpoint.line == newest_line_) holders[0].push_back(domains.size());
    domains.push_back(numbers.try_emplace(standing.domain, numbers.size()).first->second);
  }
  const std::array<uint32_t, 1> first = {holders[0].empty() ? 0 : holders[0].front()};
  const auto others = search::choose_keepers(first, domains, holders, std::array<search::PartitionCost, 1>());
  keepers_.push_back(able_[first[0]]);
  for (const uint32_t other : others[0]) keepers_.push_back(able_[other]);
}

void Safekeeping::tend(Hands& hands, uint64_t now_us) {
  const MemberId holder = best_holder(hands);
  const auto line_of = [&](MemberId member) { return hands.at(member).standing.checkpoint.line; };
  if (holder == 0) {
    newest_line_ = secured_line_ = 0;
    return;
  }
  std::vector<MemberId> able;
  for (const auto& [member, hand] : hands) {
    if (hand.stays && !hand.is_silent && hand.standing.can_keep) able.push_back(member);
  }
  if (line_of(holder) != newest_line_ || able != able_) {
    if (able != able_) secured_line_ = 0;
    const bool is_newer = std::exchange(newest_line_, line_of(holder)) != line_of(holder);
    able_ = std::move(able);
    const std::vector<MemberId> before = keepers_;
    pick_keepers(hands);
    if (is_newer || !std::ranges::is_permutation(before, keepers_)) next_order_us_ = 0;
  }
  const auto lacks_it = [&](MemberId keeper) { return line_of(keeper) < newest_line_; };
  if (std::ranges::none_of(keepers_, lacks_it)) {
    secured_line_ = newest_line_;
  } else if (now_us >= next_order_us_) {
    next_order_us_ = now_us + gap_us();
    for (const MemberId keeper : keepers_) {
      if (lacks_it(keeper)) hands.at(holder).orders.emplace_back(Copy{keeper});
    }
  }
}

}  // namespace ringcheck::stretch

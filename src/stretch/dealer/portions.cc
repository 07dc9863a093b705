#include "stretch/dealer/portions.h"

#include <algorithm>
#include <cmath>
#include <unordered_map>
#include <utility>

namespace ringcheck::stretch {
namespace {

constexpr size_t kRecentStretches = 16;
constexpr size_t kMostOpenStretches = 16;  // Of one member.
constexpr double kMostLength = 1024;
constexpr double kRoundsLeft = 3;          // Stretches shrink so that each member has so many to come.
constexpr size_t kMostBesideDealing = 64;  // In a larger group, the dealer only deals.
constexpr double kTableBytesPerState = 40;
constexpr double kLeastAppetite = 0.6;  // Of a value. A member that owes less may always have another.
constexpr double kOutsizeFactor = 16;
constexpr double kScoutShare = 0.02;
constexpr double kLeastScoutStates = 500;
constexpr double kMostScoutStates = 200'000;

// Among those that have worked.
std::optional<double> median(const Hands& hands, double (Hand::*rate)() const) {
  std::vector<double> rates;
  for (const auto& [member, hand] : hands) {
    if ((hand.*rate)() > 0) rates.push_back((hand.*rate)());
  }
  if (rates.empty()) return std::nullopt;
  const auto middle = rates.begin() + std::ssize(rates) / 2;
  std::ranges::nth_element(rates, middle);
  return *middle;
}

}  // namespace

Portions::Portions(const MemberConfig& config, size_t state_words)
    : config_(config),
      values_(std::min(config.final_progress + 1, kEndless)),
      state_bytes_(kTableBytesPerState + 2 * static_cast<double>(state_words)) {}

Portions::Sample Portions::sample_of(const Dealt& stretch) const {
  return {static_cast<double>(stretch.account.found.count),
          static_cast<double>(
              std::max<uint64_t>(values_from(stretch.values.low) - values_from(stretch.values.high), 1))};
}

void Portions::learn(const Dealt& closed) {
  recent_.push_back(sample_of(closed));
  closed_values_ += static_cast<uint64_t>(recent_.back().values);
  if (recent_.size() > kRecentStretches) recent_.pop_front();
}

bool Portions::is_outsize(const Dealt& stretch) const {
  const Sample own = sample_of(stretch);
  return !recent_.empty() && std::ranges::all_of(recent_, [&](const Sample& other) {
    return own.states / own.values > kOutsizeFactor * other.states / other.values;
  });
}

void Portions::measure(const Sweep& sweep, const Hands& hands) {
  sizes_ = {.least = INFINITY};
  const auto add = [&](const Sample& sample, Sample& sum) {
    sizes_.most = std::max(sizes_.most, sample.states / sample.values);
    sum = {sum.states + sample.states, sum.values + sample.values};
  };
  Sample closed;
  for (const Sample& sample : recent_) {
    add(sample, closed);
    sizes_.least = std::min(sizes_.least, sample.states / sample.values);
  }
  Sample open;
  for (const Dealt& stretch : sweep.stretches()) {
    if (stretch.account.found.count > 0) add(sample_of(stretch), open);
  }
  sizes_.mean =
      std::max(closed.states / std::max(closed.values, 1.0), open.states / std::max(open.values, 1.0));
  // The first values are small, since the ring is not yet full.
  if (closed_values_ < 2 * kRecentStretches) sizes_.least = sizes_.mean;

  usual_speed_ = median(hands, &Hand::speed).value_or(usual_speed_);
  usual_power_ = median(hands, &Hand::power).value_or(usual_power_);
}

std::vector<MemberId> Portions::takers(const Hands& hands) const {
  std::vector<MemberId> members;
  for (const auto& [member, hand] : hands) {
    if (hand.stays && hand.is_present() && !hand.is_benched) members.push_back(member);
  }
  const auto is_small = [&](MemberId member) { return is_too_small(hands.at(member)); };
  const auto is_large = [&](const auto& entry) {
    return entry.second.stays && !entry.second.is_benched && !is_too_small(entry.second);
  };
  if (least_room_bytes_ > 0 && std::ranges::any_of(hands, is_large)) {
    std::erase_if(members, is_small);
    return members;
  }
  if (members.size() > kMostBesideDealing) std::erase(members, config_.self);
  if (members.empty()) members.push_back(config_.self);
  return members;
}

// 0 if the member should wait.
uint64_t Portions::length_for(const Hand& hand, const Load& load, uint64_t left, size_t members) const {
  const double speed = hand.speed() > 0 ? hand.speed() : usual_speed_;
  const double share = static_cast<double>(left) / static_cast<double>(members);
  const double mean = std::max(sizes_.mean, 1.0);
  const double timely = speed * static_cast<double>(config_.tuning.stretch_us) / mean;
  const double room = static_cast<double>(hand.standing.room_bytes) / 2 / state_bytes_ - load.held;
  const double fitting = room / std::max(sizes_.most, 1.0);
  const double trusted = 1 + static_cast<double>(closed_values_) / static_cast<double>(members);
  const double length =
      std::max(1.0, std::min({timely, fitting / 4, trusted, share / kRoundsLeft, kMostLength}));
  if (load.stretches > 0) {
    const double appetite = std::max(kLeastAppetite, std::min(share / 2, 2 * length)) * sizes_.least;
    if (is_frugal_ || load.stretches >= kMostOpenStretches || fitting < 1 || load.owed > appetite) return 0;
  }
  return is_frugal_ ? 1 : static_cast<uint64_t>(length);
}

uint64_t Portions::scout_states(Values values) const {
  const auto length = static_cast<double>(values_from(values.low) - values_from(values.high));
  return static_cast<uint64_t>(
      std::clamp(kScoutShare * sizes_.mean * length, kLeastScoutStates, kMostScoutStates));
}

std::vector<Portion> Portions::choose(const Sweep& sweep, const Hands& hands, uint64_t limit) {
  measure(sweep, hands);
  std::vector<MemberId> members = takers(hands);
  const size_t count = members.size();
  std::erase_if(members, [&](MemberId member) { return !hands.at(member).is_idle; });
  if (members.empty()) return {};
  std::unordered_map<MemberId, Load> loads;
  for (const Dealt& stretch : sweep.stretches()) {
    if (stretch.is_closed && !is_frugal_) continue;  // It is about to be freed.
    const Sample sample = sample_of(stretch);
    Load& load = loads[stretch.owner];
    ++load.stretches;
    load.owed += std::max(0.0, sizes_.least * sample.values - sample.states);
    load.held += std::max(sample.states, sizes_.most * sample.values);
  }
  const bool others_work = !loads.empty();
  std::ranges::sort(members, {}, [&](MemberId member) { return std::pair(loads[member].owed, member); });

  std::vector<Portion> portions;
  uint64_t left = values_from(sweep.frontier());
  for (const MemberId member : members) {
    if (left == values_from(limit) || sweep.stretches().size() + portions.size() >= most_open_) break;
    const Hand& hand = hands.at(member);
    // Near the end, the others would search all that is left while a slow member searched one value.
    const double rounds_left = 1.5 + static_cast<double>(left) / static_cast<double>(count);
    if (others_work && hand.speed() > 0 && hand.speed() * rounds_left < usual_speed_) continue;
    const uint64_t length = std::min(length_for(hand, loads[member], left, count), left - values_from(limit));
    if (length == 0) continue;
    left -= length;
    portions.push_back({member, left == 0 ? limit : values_ - left});
  }
  return portions;
}

bool Portions::deal_less(const Sweep& sweep, bool share_memory) {
  const uint64_t open = values_from(sweep.totals().line) - values_from(sweep.frontier());
  if (open <= 1 || (is_frugal_ && !share_memory)) return false;
  if (std::exchange(is_frugal_, true)) most_open_ = open / 2;
  return true;
}

bool Portions::deal_to_larger(const Hands& hands, uint64_t room_bytes) {
  least_room_bytes_ = room_bytes + room_bytes / 32 + 1;
  return std::ranges::any_of(
      hands, [&](const auto& entry) { return entry.second.stays && !is_too_small(entry.second); });
}

}  // namespace ringcheck::stretch

#include "scheduler/strikes.h"

#include <algorithm>
#include <array>
#include <utility>

namespace ringcheck::fleet {
namespace {

struct StrikeRule {
  int64_t first_ms;    // It lapses after this long, or if that is 0, not by time.
  uint32_t doublings;  // Each further strike doubles that, so many times at most.
  Milestone wiped_by;  // Or by any later one.
};

// In the order of Strike::Cause.
constexpr std::array<StrikeRule, 5> kStrikeRules = {{
    {30'000, 5, Milestone::kVerdict},
    {5000, 5, Milestone::kVerdict},
    {600'000, 0, Milestone::kVerdict},
    {0, 0, Milestone::kNewLevel},
    {0, 0, Milestone::kNextSearch},
}};

using StrikeKey = std::pair<Strike::Cause, std::string_view>;

StrikeKey key_of(const Strike& strike) { return {strike.cause, strike.worker}; }

}  // namespace

Strike& Strikes::add(Strike::Cause cause, const std::string& worker, std::string why, int64_t now_ms) {
  const uint64_t serial = list.empty() ? 1 : std::ranges::max(list, {}, &Strike::serial).serial + 1;
  auto strike = std::ranges::lower_bound(list, StrikeKey(cause, worker), {}, key_of);
  if (find(cause, worker) == nullptr) strike = list.insert(strike, {.cause = cause, .worker = worker});
  const StrikeRule& rule = kStrikeRules.at(cause);
  strike->until_ms = now_ms + (rule.first_ms << std::min(strike->times++, rule.doublings));
  ++strike->in_a_row;
  strike->serial = serial;
  strike->why = std::move(why);
  return *strike;
}

void Strikes::pass(Milestone milestone) {
  std::erase_if(list,
                [&](const Strike& strike) { return kStrikeRules.at(strike.cause).wiped_by <= milestone; });
  for (Strike& death : of(Strike::kDeath)) death.process = death.in_a_row = 0;
}

std::span<Strike> Strikes::of(Strike::Cause cause) {
  return std::ranges::equal_range(list, cause, {}, &Strike::cause);
}

std::span<const Strike> Strikes::of(Strike::Cause cause) const {
  return std::ranges::equal_range(list, cause, {}, &Strike::cause);
}

const Strike* Strikes::find(Strike::Cause cause, std::string_view worker) const {
  const auto found = std::ranges::lower_bound(list, StrikeKey(cause, worker), {}, key_of);
  return found != list.end() && key_of(*found) == StrikeKey(cause, worker) ? &*found : nullptr;
}

uint32_t Strikes::standing(Strike::Cause cause, std::string_view worker, int64_t now_ms) const {
  const Strike* strike = find(cause, worker);
  const bool stands =
      strike != nullptr && (kStrikeRules.at(cause).first_ms == 0 || now_ms < strike->until_ms);
  return stands ? strike->times : 0;
}

std::string Strikes::last_reason(std::initializer_list<Strike::Cause> causes) const {
  const Strike* latest = nullptr;
  for (const Strike::Cause cause : causes) {
    for (const Strike& strike : of(cause)) {
      if (latest == nullptr || strike.serial > latest->serial) latest = &strike;
    }
  }
  return latest == nullptr ? "" : latest->why;
}

uint64_t Strikes::least_memory_bytes() const {
  uint64_t bytes = 0;
  for (const Strike& strike : of(Strike::kTooSmall)) bytes = std::max(bytes, strike.needed_bytes);
  return bytes;
}

}  // namespace ringcheck::fleet

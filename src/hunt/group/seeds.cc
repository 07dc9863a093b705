#include "hunt/group/seeds.h"

#include <algorithm>
#include <functional>

namespace ringcheck::hunt {

void Seeds::take(const Tally& tally) {
  if (tally.end <= closed_.end) return;
  if (tally.first < closed_.end || tally.end > tally.first + 1) {
    closed_ = tally;
  } else {
    waiting_[tally.first] = tally;
  }
  waiting_.erase(waiting_.begin(), waiting_.lower_bound(closed_.end));
  for (auto next = waiting_.begin();
       !has_ended() && next != waiting_.end() && next->first == closed_.end && !next->second.fails;
       next = waiting_.erase(next)) {
    const Tally& seed = next->second;
    closed_.end = seed.end;
    closed_.work += seed.work;
    closed_.runs += seed.runs;
    closed_.ends_hunt = seed.ends_hunt;
    closed_.coverage.resize(std::max(closed_.coverage.size(), seed.coverage.size()));
    std::ranges::transform(seed.coverage, closed_.coverage, closed_.coverage.begin(), std::bit_or());
  }
  std::erase_if(held_, [&](const auto& held) {
    return held.second < closed_.end || held.second == tally.first ||
           (tally.fails && held.second > tally.first);
  });
}

std::optional<uint64_t> Seeds::deal(MemberId member) {
  if (const auto held = held_.find(member); held != held_.end()) return held->second;
  std::map<uint64_t, size_t> holders;
  for (const auto& [holder, seed] : held_) ++holders[seed];
  const uint64_t mean = std::max(guess_, closed_.work / std::max<uint64_t>(closed_.end, 1));
  std::optional<uint64_t> best;
  uint64_t work = closed_.work;
  for (uint64_t seed = closed_.end; !has_ended() && work < allowance_ && !(best && holders[*best] == 0);
       ++seed) {
    const auto known = waiting_.find(seed);
    if (known != waiting_.end() && (known->second.fails || known->second.ends_hunt)) break;
    work += known == waiting_.end() ? mean : known->second.work;
    if (known == waiting_.end() && (!best || holders[seed] < holders[*best])) best = seed;
  }
  if (best) held_[member] = *best;
  return best;
}

void Seeds::keep_only(const std::vector<MemberId>& members) {
  std::erase_if(held_, [&](const auto& held) { return std::ranges::count(members, held.first) == 0; });
}

std::optional<uint64_t> Seeds::lowest_failing() const {
  const auto found = std::ranges::find_if(waiting_, [](const auto& seed) { return seed.second.fails; });
  return found == waiting_.end() ? std::nullopt : std::optional(found->first);
}

}  // namespace ringcheck::hunt

#include "induction/guess/hull.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "compiler/walk/dice.h"

namespace ringcheck::induction {
namespace {

constexpr int64_t kLargestCoordinate = int64_t{1} << 38;
constexpr int64_t kLargestFactor = int64_t{1} << 36;
constexpr int64_t kSmallFactor = 4;
constexpr int64_t kSmallBound = 2;

using Terms = std::vector<std::pair<uint32_t, int64_t>>;

__int128 greatest_divisor(__int128 a, __int128 b) {
  while (b != 0) a = std::exchange(b, a % b);
  return magnitude(a);
}

// `a * one - b * other` in its lowest terms, or nothing if its factors are huge.
std::optional<Terms> combination(__int128 a, const Terms& one, __int128 b, const Terms& other) {
  std::map<uint32_t, __int128> sum;
  for (const auto& [feature, factor] : one) sum[feature] += a * factor;
  for (const auto& [feature, factor] : other) sum[feature] -= b * factor;
  __int128 divisor = 0;
  for (const auto& [feature, factor] : sum) divisor = greatest_divisor(divisor, factor);
  if (sum.rbegin()->second < 0) divisor = -divisor;
  Terms terms;
  for (const auto& [feature, factor] : sum) {
    if (magnitude(factor / divisor) > kLargestFactor) return std::nullopt;
    if (factor != 0) terms.emplace_back(feature, static_cast<int64_t>(factor / divisor));
  }
  return terms;
}

}  // namespace

bool Hull::add(Point point) {
  if (std::ranges::any_of(
          point, [](int64_t value) { return value < -kLargestCoordinate || value > kLargestCoordinate; })) {
    throw Unproved(Obstacle::kAlarm, "induction found no bound on a counter");
  }
  const size_t size = point.size();
  if (is_empty()) {
    origin_.assign(point.begin(), point.end());
    for (uint32_t feature = 1; feature < size; ++feature) equations_.push_back({{feature, 1}});
    directions_.resize(size);
    bounds_.resize(size * size, INT32_MIN);
    in_stretch_.resize(shape_->slots == 0 ? 0 : std::min(shape_->first_own, kMostEnds));
  }
  ++points_;
  const bool breaks_equation = add_to_equations(point);
  if (shape_->slots != 0) add_to_gaps(point);
  return add_to_bounds(point) || (breaks_equation && !shape_->families.empty());
}

// Most of a guess's time goes here. Runs give only narrow values, and few of their points widen a row.
bool Hull::add_to_bounds(Point point) {
  const size_t size = point.size();
  thread_local std::vector<int32_t> narrow;
  narrow.assign(point.begin(), point.end());
  const int32_t* const values = narrow.data();
  const bool is_narrow =
      std::ranges::all_of(point, [](int64_t value) { return std::abs(value) < INT32_MAX / 2; });
  bool is_news = false;
  for (size_t high = 0; high < size; ++high) {
    const int32_t* const row = &bounds_[high * size];
    int32_t widens = is_narrow ? 0 : 1;
    const int32_t value = values[high];
    const size_t first = !is_narrow ? size : high < shape_->first_own ? shape_->first_own : 0;
    for (size_t low = first; low < size; ++low) widens |= value - values[low] > row[low] ? 1 : 0;
    if (widens != 0) is_news = widen_row(high, point) || is_news;
  }
  return is_news;
}

bool Hull::widen_row(size_t high, Point point) {
  bool is_news = false;
  for (size_t low = high < shape_->first_own ? shape_->first_own : 0; low < point.size(); ++low) {
    const int64_t difference = std::min<int64_t>(point[high] - point[low], INT32_MAX);
    if (difference <= bound(high, low)) continue;
    is_news =
        is_news || (!shape_->families.empty() && difference > rounded_bound(high, low).value_or(INT64_MAX));
    bounds_[high * point.size() + low] = static_cast<int32_t>(difference);
  }
  return is_news;
}

// The first equation that the point breaks goes, and mends the others.
bool Hull::add_to_equations(Point point) {
  const auto excess = [&](const Equation& equation) {
    __int128 sum = 0;
    for (const auto& [feature, factor] : equation)
      sum += __int128{factor} * (point[feature] - origin_[feature]);
    return sum;
  };
  const auto broken =
      std::ranges::find_if(equations_, [&](const Equation& equation) { return excess(equation) != 0; });
  if (broken != equations_.end() || has_lost_equations_) {
    const uint64_t salt = walking::mix(1, ++salts_);
    for (size_t feature = 0; feature < point.size(); ++feature)
      directions_[feature] += salt * (point[feature] - origin_[feature]);
  }
  if (broken == equations_.end()) return false;
  std::vector<Equation> kept(equations_.begin(), broken);
  for (const Equation& equation : std::span(broken + 1, equations_.end())) {
    if (excess(equation) == 0) {
      kept.push_back(equation);
    } else if (auto mended = combination(excess(*broken), equation, excess(equation), *broken)) {
      kept.push_back(std::move(*mended));
    } else {
      has_lost_equations_ = true;
    }
  }
  equations_ = std::move(kept);
  return true;
}

void Hull::add_to_gaps(Point point) {
  const int64_t next = point.back() + shape_->slots;
  std::bitset<kMostEnds> beyond;
  for (size_t to = 0; to < in_stretch_.size(); ++to) beyond[to] = next < point[to];
  for (size_t from = 0; from < in_stretch_.size(); ++from) {
    if (point[from] <= next) in_stretch_[from] |= beyond;
  }
}

// A feature that is constant here says nothing of other hulls.
void Hull::raise_ceilings(std::vector<int32_t>& ceilings) const {
  ceilings.resize(std::max(ceilings.size(), bounds_.size()), INT32_MIN);
  for (size_t pair = 0; pair < bounds_.size(); ++pair) {
    const auto varies = [&](size_t feature) { return feature == 0 || directions_[feature] != 0; };
    if (varies(pair / origin_.size()) && varies(pair % origin_.size()))
      ceilings[pair] = std::max(ceilings[pair], bounds_[pair]);
  }
}

bool Hull::lift_ceilings(std::vector<int32_t>& ceilings) const {
  const std::vector<int32_t> old = ceilings;
  raise_ceilings(ceilings);
  bool has_dropped = false;
  for (size_t pair = 0; pair < old.size(); ++pair) {
    if (ceilings[pair] == old[pair] || old[pair] > thresholds_->back()) continue;
    // Thresholds come in runs, around each size.
    auto last = std::ranges::lower_bound(*thresholds_, std::max<int64_t>(old[pair], kSmallBound + 1));
    while (last + 1 < thresholds_->end() && last[1] == last[0] + 1) ++last;
    if (shape_->is_lean && old[pair] > kSmallBound && ceilings[pair] > std::max(*last, shape_->lap + 1))
      ceilings[pair] = INT32_MAX;
    has_dropped |= ceilings[pair] > thresholds_->back();
  }
  return has_dropped;
}

bool Hull::rise_to(const std::vector<int32_t>& ceilings) {
  bool has_risen = false;
  for (size_t pair = 0; pair < std::min(bounds_.size(), ceilings.size()); ++pair) {
    // A thread's place may be worth one or two.
    const int32_t least = std::max(ceilings[pair], 0) - kSmallBound;
    if (bounds_[pair] <= kSmallBound || bounds_[pair] >= least) continue;
    bounds_[pair] = least;
    has_risen = true;
  }
  return has_risen;
}

std::optional<int64_t> Hull::rounded_bound(size_t high, size_t low) const {
  const auto is_end = [&](size_t feature) { return feature == 0 || feature == shape_->length; };
  const auto is_sum_or_0 = [&](size_t feature) { return feature == 0 || shape_->is_sum[feature]; };
  if (!shape_->compares_sums && is_sum_or_0(high) && is_sum_or_0(low)) return std::nullopt;
  if (shape_->is_lean && (high == shape_->length || low == shape_->length)) {
    const size_t other = high + low - shape_->length;
    const bool is_narrow = other != 0 && shape_->families[other] == shape_->families[0] &&
                           !shape_->features[shape_->length].constant();
    if (shape_->is_sum[other] || is_narrow) return std::nullopt;
  }
  const bool are_related = shape_->families[high] == shape_->families[low];
  if (!are_related && !is_end(high) && !is_end(low)) return std::nullopt;
  const auto threshold = std::ranges::lower_bound(*thresholds_, bound(high, low));
  if (threshold == thresholds_->end() || shape_->is_exact[high] || shape_->is_exact[low]) return std::nullopt;
  const bool stays_small = shape_->families[high] == shape_->families[0];
  if (are_related && (*threshold <= kSmallBound || shape_->has_large_bounds || stays_small))
    return *threshold;
  return *threshold <= kSmallBound ? std::optional(std::max<int64_t>(*threshold, -1)) : std::nullopt;
}

// The bounds of a hull, with each difference once, and none that follows from two others.
class Hull::Bounds {
 public:
  Bounds(const Hull& hull, const Hull* state) : hull_(hull) {
    const size_t own = hull.shape_->first_own;
    for (size_t high = 0; high < hull.origin_.size(); ++high) {
      const uint64_t direction = hull.directions_[high];
      if (std::ranges::count(classes_, direction) == 0) classes_.push_back(direction);
      for (size_t low = 0; low < hull.origin_.size(); ++low) {
        const bool is_given = high < own && low < own;
        const std::optional<int64_t> bound = (is_given ? *state : hull).rounded_bound(high, low);
        if (!bound || direction == hull.directions_[low]) continue;
        const Difference difference{high, low, *bound, *bound - (hull.origin_[high] - hull.origin_[low]),
                                    is_given};
        Difference& best =
            differences_.try_emplace(direction - hull.directions_[low], difference).first->second;
        if (rank(difference) < rank(best)) best = difference;
      }
    }
  }

  void add_to(std::vector<Formula>& facts) {
    std::vector<std::pair<uint64_t, Difference>> order(differences_.begin(), differences_.end());
    std::ranges::sort(order, std::greater(), [](const auto& each) {
      return std::tuple(std::abs(each.second.bound), std::max(each.second.high, each.second.low), each.first);
    });
    for (const auto& [direction, difference] : order) {
      if (difference.is_given) continue;
      if (follows(direction, difference)) {
        differences_.erase(direction);
      } else {
        facts.push_back(hull_.shape_->features[difference.high] - hull_.shape_->features[difference.low] <=
                        difference.bound);
      }
    }
  }

 private:
  struct Difference {
    size_t high = 0;
    size_t low = 0;
    int64_t bound = 0;
    int64_t room = 0;  // From the origin.
    bool is_given = false;
  };

  static std::tuple<int64_t, bool, size_t> rank(const Difference& difference) {
    return {difference.room, !difference.is_given, std::max(difference.high, difference.low)};
  }

  bool follows(uint64_t direction, const Difference& difference) const {
    const auto splits_at = [&](uint64_t part) {
      const auto one = differences_.find(part);
      const auto other = one == differences_.end() ? one : differences_.find(direction - part);
      return other != differences_.end() && one->second.room + other->second.room <= difference.room;
    };
    return std::ranges::any_of(
        classes_, [&](uint64_t between) { return splits_at(hull_.directions_[difference.high] - between); });
  }

  const Hull& hull_;
  std::vector<uint64_t> classes_;
  std::map<uint64_t, Difference> differences_;  // By direction.
};

Formula Hull::facts(const Hull* state) const {
  if (is_empty()) return !shape_->premise;
  std::vector<Formula> facts;
  add_equations(state, facts);
  Bounds(*this, state).add_to(facts);
  if (shape_->slots != 0) add_gaps(*state, facts);
  return implies(shape_->premise, all(facts));
}

void Hull::add_equations(const Hull* state, std::vector<Formula>& facts) const {
  // That a queue has an entry may say more of the state, but a ring always has its slots.
  for (uint32_t last = shape_->slots != 0 ? shape_->first_own : 1; last < origin_.size(); ++last) {
    const Equation equation = equation_of(last);
    if (last < shape_->first_own && state->equation_of(last) == equation) continue;
    Term sum;
    for (const auto& [feature, factor] : equation)
      sum = sum + factor * (shape_->features[feature] - origin_[feature]);
    facts.push_back(equal(sum, 0));
  }
}

// Few points leave equations that hold by chance, and those have many large factors. They can hide a short
// one.
Hull::Equation Hull::equation_of(uint32_t last) const {
  const auto found =
      std::ranges::lower_bound(equations_, last, {}, [](const Equation& each) { return each.back().first; });
  if (found != equations_.end() && found->back().first == last) {
    const auto above = [&](int64_t limit) {
      return std::ranges::count_if(*found, [&](const auto& term) { return std::abs(term.second) > limit; });
    };
    if (above(kSmallFactor) <= 2 && above(2 * thresholds_->back()) == 0) return *found;
  } else if (!has_lost_equations_) {
    return {};
  }
  boost::unordered_flat_map<uint64_t, uint32_t> earlier;
  for (uint32_t feature = 0; feature < last; ++feature) earlier.try_emplace(directions_[feature], feature);
  for (uint32_t less = 0; less < last; ++less) {
    for (uint32_t more = 0; more < last; ++more) {
      const auto rest = earlier.find(directions_[last] - directions_[more] + directions_[less]);
      if (rest != earlier.end()) return {{rest->second, -1}, {more, -1}, {less, 1}, {last, 1}};
    }
  }
  return {};
}

// Only the widest stretches are needed.
void Hull::add_gaps(const Hull& state, std::vector<Formula>& facts) const {
  const size_t index = origin_.size() - 1;
  std::vector<size_t> ends;
  for (size_t feature = 1; feature < in_stretch_.size(); ++feature) {
    const auto is_alike = [&](size_t other) {
      return directions_[other] == directions_[feature] && origin_[other] == origin_[feature];
    };
    // It has been on both sides of the index plus a lap, and keeps pace with it.
    const bool crosses = bound(feature, index) > shape_->slots && bound(index, feature) >= -shape_->slots;
    if (crosses && feature != shape_->length && !shape_->is_exact[feature] && rounded_bound(index, feature) &&
        std::ranges::none_of(ends, is_alike)) {
      ends.push_back(feature);
    }
  }
  const auto is_at_most = [&](size_t a, size_t b) { return state.rounded_bound(a, b).value_or(1) <= 0; };
  const auto is_gap = [&](size_t from, size_t to) { return !in_stretch_[from][to] && !is_at_most(to, from); };
  for (const size_t from : ends) {
    for (const size_t to : ends) {
      const auto widens = [&](size_t other) {
        return (is_at_most(other, from) && !is_at_most(from, other) && is_gap(other, to)) ||
               (is_at_most(to, other) && !is_at_most(other, to) && is_gap(from, other));
      };
      if (!is_gap(from, to) || std::ranges::any_of(ends, widens)) continue;
      const Term next = shape_->features[index] + shape_->slots;
      facts.push_back(next < shape_->features[from] || next >= shape_->features[to]);
    }
  }
}

}  // namespace ringcheck::induction

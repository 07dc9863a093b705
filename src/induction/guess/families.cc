#include "induction/guess/families.h"

#include <ranges>

namespace ringcheck::induction {
namespace {

// In a phase with fewer points than this share of the best, two counters may keep pace by chance.
constexpr uint64_t kRarePhase = 4;

}  // namespace

int64_t Families::Evidence::spread(size_t one, size_t other) const {
  const size_t size = shape->features.size();
  return int64_t{(*ceilings)[one * size + other]} + (*ceilings)[other * size + one];
}

Families::Families(const Shape& state, int64_t scale, const std::vector<Evidence>& evidence,
                   const Hints& hints)
    : state_(state), scale_(scale) {
  for (const Evidence& phase : evidence) {
    for (size_t feature = phase.shape->first_own; feature < phase.shape->features.size(); ++feature) {
      if (phase.spread(feature, 0) <= scale + 2) continue;
      const size_t number = member(*phase.shape, feature);
      most_points_[number] = std::max(most_points_[number], phase.points);
      if (phase.spread(feature, 0) > 2 * scale + 2) wide_.insert(number);
    }
  }
  const auto of_state = [&](Term feature) {
    return member(state, std::ranges::find(state.features, feature) - state.features.begin());
  };
  for (const auto& [one, other] : hints.apart) {
    const size_t first = of_state(one);
    apart_.emplace(first, of_state(other));
  }
  for (const Evidence& phase : evidence) {
    for (const std::vector<Term>& stages : hints.stages) {
      const size_t posted = of_state(stages[1]);
      for (size_t feature = phase.shape->first_own; feature < phase.shape->features.size(); ++feature) {
        if (std::ranges::count(stages, phase.shape->features[feature]) != 0)
          join(member(*phase.shape, feature), posted);
      }
    }
  }
  std::multimap<int64_t, const Evidence*> in_order;
  for (const Evidence& phase : evidence) in_order.emplace(phase.lateness, &phase);
  for (const auto& [lateness, phase] : in_order) join_those_that_keep_pace(*phase);
}

void Families::join_those_that_keep_pace(const Evidence& phase) {
  const Shape& shape = *phase.shape;
  const bool is_fixed = state_.features[state_.length].constant().has_value();
  // The closest first, since a count from a late base may keep pace with the counters from 0 as well.
  std::multimap<int64_t, std::tuple<size_t, size_t, bool>> pairs;
  for (size_t one = shape.first_own; one < shape.features.size(); ++one) {
    for (size_t other = 1; other < one && one != shape.length; ++other) {
      // A view knows the spread only of its own features.
      const size_t own = other < shape.first_own ? one : other;
      const int64_t least = std::min(phase.spread(one, 0), phase.spread(own, 0));
      const int64_t spread = phase.spread(one, other);
      if (other == shape.length || least <= scale_ + 2 || spread < 0) continue;
      const size_t first = member(shape, one);
      const size_t second = member(shape, other);
      if (phase.points * kRarePhase < std::min(most_points_[first], most_points_[member(shape, own)]))
        continue;
      // A fixed length may be only two laps.
      const bool keep_pace =
          10 * spread < 3 * least || (is_fixed && spread <= scale_ + 4 && 5 * spread < 3 * least);
      if (keep_pace || (shape.first_own == 0 && 2 * spread > least))
        pairs.emplace(keep_pace ? spread : INT64_MAX, std::tuple(first, second, keep_pace));
    }
  }
  for (const auto& [first, second, keep_pace] : std::views::values(pairs)) {
    if (keep_pace) {
      join(first, second);
    } else if (root_of(first) != root_of(second)) {
      apart_.emplace(first, second);
    }
  }
}

void Families::join(size_t one, size_t other) {
  wide_.insert({one, other});
  const std::set roots = {root_of(one), root_of(other)};
  const auto parts_them = [&](const auto& pair) {
    return roots == std::set{root_of(pair.first), root_of(pair.second)};
  };
  if (roots.size() == 2 && std::ranges::none_of(apart_, parts_them))
    parents_[*roots.rbegin()] = *roots.begin();
}

void Families::assign(Shape& shape) {
  for (size_t feature = 0; feature < shape.features.size(); ++feature) {
    const size_t number = member(shape, feature);
    shape.families.push_back(wide_.contains(number) || feature == shape.length ? root_of(number) : SIZE_MAX);
  }
}

size_t Families::member(const Shape& shape, size_t feature) {
  const auto [found, is_new] =
      members_.try_emplace({feature < shape.first_own ? &state_ : &shape, feature}, parents_.size());
  if (is_new) parents_.push_back(parents_.size());
  return found->second;
}

size_t Families::root_of(size_t member) const {
  while (parents_[member] != member) member = parents_[member];
  return member;
}

}  // namespace ringcheck::induction

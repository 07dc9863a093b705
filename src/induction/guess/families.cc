#include "induction/guess/families.h"

namespace ringcheck::induction {

void Families::learn(const Shape& shape, const std::vector<int32_t>& ceilings) {
  const size_t size = ceilings.empty() ? 0 : shape.features.size();
  // How much the difference varies. It is negative if that is not known.
  const auto spread = [&](size_t a, size_t b) {
    return int64_t{ceilings[a * size + b]} + ceilings[b * size + a];
  };
  for (size_t one = std::max<size_t>(shape.first_own, 1); one < size; ++one) {
    if (one == shape.length || spread(one, 0) <= scale_ + 2) continue;
    if (spread(one, 0) > 2 * scale_ + 2) wide_.insert(member(shape, one));
    for (size_t other = 1; other < one; ++other) {
      const int64_t least =
          other < shape.first_own ? spread(one, 0) : std::min(spread(one, 0), spread(other, 0));
      if (other == shape.length || spread(one, other) < 0 || least <= scale_ + 2 ||
          20 * spread(one, other) >= 9 * least)
        continue;
      const size_t root = root_of(member(shape, one));
      const size_t other_root = root_of(member(shape, other));
      parents_[root] = other_root;
      wide_.insert({member(shape, one), member(shape, other)});
    }
  }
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

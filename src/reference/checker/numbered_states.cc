#include "reference/checker/numbered_states.h"

#include <utility>

namespace ringcheck {

std::optional<Numbering> NumberedStates::after(uint32_t index, State state,
                                               std::span<const Step> steps) const {
  Numbering numbering = index == kNone ? initial_ : numberings_[states_[index].numbering];
  for (const Step step : steps) {
    if (!numbering.apply(state, step)) return {};
  }
  return numbering;
}

bool NumberedStates::add(uint32_t key, const Numbering& numbering) {
  if (key == latest_.size()) latest_.push_back(kNone);
  for (uint32_t each = latest_[key]; each != kNone; each = states_[each].earlier) {
    if (numberings_[states_[each].numbering].includes(numbering)) return false;
  }
  std::string bytes;
  numbering.put_key(bytes);
  const auto [index, is_new] = distinct_.insert(bytes);
  if (is_new) numberings_.push_back(numbering);
  states_.push_back({index, std::exchange(latest_[key], states_.size())});
  return true;
}

}  // namespace ringcheck

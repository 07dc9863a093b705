#include "compiler/pull/early_credits.h"

namespace ringcheck::compiler {

bool EarlyCredits::may_yet_tell(const Credits::Teller& teller, const uint64_t* state) const {
  const ThreadLayout& thread = table_.layout.threads[teller.thread];
  const Lookup& lookup = teller.may_yet_tell[thread.rests[thread.position.read(state)]];
  size_t valuation = 0;
  for (const Digit& digit : lookup.digits) {
    const uint32_t column = thread.scalar_of[digit.variable];
    valuation += column == kNone ? 0 : digit.weight * thread.scalars[column].read(state);
  }
  check_own_work(valuation < lookup.entries.size(), "a variable is outside its type");
  return lookup.entries[valuation] != 0;
}

bool EarlyCredits::is_next(EndId end, const uint64_t* state) const {
  const DirectionLayout& direction = table_.layout.directions[end];
  const PullTable::OfDirection& facts = table_.directions[end];
  if (direction.placing.read(state) == 0 ||
      facts.item_kinds[direction.items.read(state, 0, Part::kKind)] != Item::kWord) {
    return false;
  }
  const uint32_t word = facts.targets[direction.items.read(state, 0, Part::kAddress)];
  if (word == kNone) return false;
  const uint32_t array = table_.array_of[word];
  return table_.credits->arrays[array] && table_.is_only_loaded[array] != 0 &&
         table_.is_watched[array] == 0 &&
         std::ranges::none_of(table_.credits->tellers[array],
                              [&](const Credits::Teller& teller) { return may_yet_tell(teller, state); });
}

void EarlyCredits::place(uint64_t* state) {
  for (const EndId end : table_.credits->ends) {
    const uint32_t action = table_.directions[end][ActionKind::kPlace].first;
    // A step that moves a thread could undo the headway of the one that gave this state.
    while (is_next(end, state) && stepper_.take(action, 0, state, next_.data()) == kTaken &&
           !table_.thread_bits.differ_in(state, next_.data())) {
      copy_words(next_, state);
    }
  }
}

}  // namespace ringcheck::compiler

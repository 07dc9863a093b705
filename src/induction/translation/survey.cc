#include "induction/translation/survey.h"

namespace ringcheck::induction {
namespace {

std::vector<const Action*> actions_of(const std::vector<std::vector<Spot>>& flows) {
  std::vector<const Action*> actions;
  for (const std::vector<Spot>& flow : flows) {
    for (const Spot& spot : flow) {
      for (const Branch& branch : spot.branches) actions.push_back(&branch.action);
    }
  }
  return actions;
}

// A flush touches none.
uint32_t words_touched(const Instruction& at) {
  return at.code != Code::kPost ? 1 : is_flush(at.post.verb) ? 0 : at.post.words;
}

std::vector<Address> watched_words(const Values& values) {
  std::vector<Address> addresses;
  const auto note = [&](const Expr& cell, Term index) {
    if (!index.constant()) refuse("a property with a computed index" + values.at(cell.where));
    addresses.push_back({static_cast<uint32_t>(cell.value), index});
    return symbol("word");
  };
  Command alarms;
  for (const auto* properties : {&values.program().invariants, &values.program().finals}) {
    for (const Property& property : *properties) values.term_of(property.holds, note, alarms);
  }
  return addresses;
}

std::vector<Address> all_words(const Values& values, const std::vector<const Action*>& actions) {
  std::vector<Address> addresses = watched_words(values);
  for (const Action* action : actions) {
    for (const Address& start : {action->word, action->local}) {
      for (uint32_t word = 0; start.array != kNone && word < words_touched(*action->at); ++word) {
        addresses.push_back({start.array, start.index + word});
      }
    }
  }
  return addresses;
}

}  // namespace

Survey::Survey(const Values& values, const std::vector<std::vector<Spot>>& flows)
    : actions_(actions_of(flows)),
      layout_(values.program(), all_words(values, actions_)),
      uses_(layout_.locations().size()) {
  for (const Address& address : watched_words(values))
    uses_[layout_.cell_of(address).location].is_read = true;
  for (const Action* action : actions_) note(*action);
  for (const Action* action : actions_) {
    const uint32_t region = action->at->post.region;
    if (region != kNone && (action->key != Term(0) || !takers(Code::kBeginRevoke, region).empty()))
      deniable_.insert(action->picked);
  }
}

std::vector<Cell> Survey::cells_of(const Address& address, uint32_t words) const {
  std::vector<Cell> cells;
  for (uint32_t word = 0; address.array != kNone && word < words; ++word) {
    cells.push_back(layout_.cell_of({address.array, address.index + word}));
  }
  return cells;
}

const ThreadSet& Survey::takers(Code code, uint32_t subject) const {
  const auto found = takers_.find({code, subject});
  return found == takers_.end() ? nobody_ : found->second;
}

void Survey::note(const Action& action) {
  const Instruction& at = *action.at;
  const std::vector<uint32_t> subjects = at.pick.ids.empty() ? std::vector{at.number} : polled_ends(action);
  for (const uint32_t subject : subjects) {
    takers_[{at.code, subject}].insert(action.thread);
    if (action.takes_id) ids_taken_.insert(subject);
  }
  const std::vector<Cell> words = cells_of(action.word, words_touched(at));
  const std::vector<Cell> locals = cells_of(action.local, words_touched(at));
  for (size_t word = 0; word < words.size(); ++word) {
    LocationUse& use = uses_[words[word].location];
    if (at.code != Code::kPost) {
      if (at.code != Code::kStore) use.loads.insert(action.thread);
      if (at.code != Code::kLoad) use.stores.insert(action.thread);
      continue;
    }
    const Verb verb = at.post.verb;
    use.is_written = use.is_written || is_write(verb);
    use.is_read = use.is_read || is_read(verb);
    use.is_swapped = use.is_swapped || verb == Verb::kCompareSwap;
    if (is_atomic(verb)) use.results_at.insert(locals[word].location);
    if (has_source(verb)) uses_[locals[word].location].sends.insert(action.thread);
    if (has_result(verb)) uses_[locals[word].location].is_written = true;
  }
}

}  // namespace ringcheck::induction

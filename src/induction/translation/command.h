// The language in which the rules are written: straight-line code over a System's variables.
//
// Each statement reads the values that those before it have left. It may also set any other symbol, which
// then serves as a local variable.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "induction/logic/system.h"

namespace ringcheck::induction {

struct Statement {
  enum Kind : uint8_t { kAssume, kAlarm, kSet, kChoose, kPick, kRead, kAdd };
  Kind kind = kAssume;
  Formula condition;
  std::vector<Update> updates;
  uint32_t view = kNone;
  Term low;
  Term high;
  std::string what;
};

class Command {
 public:
  // It goes on only where the condition holds.
  Command& assume(Formula condition) { return then({.condition = condition}); }
  // The proof fails if the condition can hold here.
  Command& alarm(Formula condition, std::string what) {
    return alarm_for_any(kNone, condition, std::move(what));
  }
  // Or if it can hold of any record of that queue.
  Command& alarm_for_any(uint32_t view, Formula condition, std::string what) {
    if (condition.is(false)) return *this;
    return then({.kind = Statement::kAlarm, .condition = condition, .view = view, .what = std::move(what)});
  }

  Command& set(Term variable, Term value) { return set({{variable, value}}); }
  Command& set(std::vector<Update> at_once) {
    return then({.kind = Statement::kSet, .updates = std::move(at_once)});
  }
  // A local variable with the value that the term has now.
  Term keep(Term value) {
    const Term kept = symbol("kept");
    set(kept, value);
    return kept;
  }
  Term choose(Term low, Term high) {
    const Term chosen = symbol("chosen");
    then({.kind = Statement::kChoose, .updates = {{chosen, 0}}, .low = low, .high = high});
    return chosen;
  }

  // Sets the fields of the queue to those of any record for which the condition holds.
  Command& pick(uint32_t view, Formula condition) {
    return then({.kind = Statement::kPick, .condition = condition, .view = view});
  }
  // A local variable with the value of the ring's slot that has this unwrapped index.
  Term read(const System& system, uint32_t ring, Term index) {
    then({.kind = Statement::kRead, .view = ring, .low = index});
    return keep(value_of(system.views[ring].fields[View::kValue]));
  }
  // `slot` is by View::RingField. `top` becomes one more than the greatest index so far, and no move reads
  // it.
  Command& write(const System& system, uint32_t ring, const std::array<Term, 3>& slot, Term top) {
    std::vector<Update> updates = {{top, max(top, slot[View::kIndex] + 1)}};
    for (size_t field = 0; field < slot.size(); ++field)
      updates.push_back({system.views[ring].fields[field], slot.at(field)});
    return set(std::move(updates)).add(ring);
  }
  // Adds a record with the values that the view's fields have now.
  Command& add(uint32_t view) { return then({.kind = Statement::kAdd, .view = view}); }

  Command& then(const Command& more) {
    statements_.insert(statements_.end(), more.statements_.begin(), more.statements_.end());
    return *this;
  }

  const std::vector<Statement>& statements() const { return statements_; }

 private:
  Command& then(Statement statement) {
    statements_.push_back(std::move(statement));
    return *this;
  }

  std::vector<Statement> statements_;
};

}  // namespace ringcheck::induction

#include "induction/translation/path.h"

#include <algorithm>

#include "base/error.h"

namespace ringcheck::induction {

bool Path::run(const Command& command) {
  return std::ranges::all_of(command.statements(),
                             [&](const Statement& statement) { return run(statement); });
}

bool Path::run(const Statement& statement) {
  switch (statement.kind) {
    case Statement::kAssume:
      return assume(values_(statement.condition));
    case Statement::kAlarm:
      return alarm(statement);
    case Statement::kSet:
      set(statement.updates);
      return true;
    case Statement::kChoose: {
      const Term input = symbol("choice");
      guard_.push_back({.kind = Premise::kChoose,
                        .inputs = {input},
                        .low = now(statement.low),
                        .high = now(statement.high)});
      values_.bind(statement.updates[0].variable, input);
      return true;
    }
    case Statement::kPick:
      ensure(std::ranges::count(records_, statement.view, &Record::view) == 0,
             "a move picks from a queue that it has added to");
      return pick(statement.view, statement.condition);
    case Statement::kRead:
      read(statement.view, now(statement.low));
      return true;
    case Statement::kAdd:
      records_.push_back({statement.view});
      for (const Term field : system_->views[statement.view].fields)
        records_.back().fields.push_back(now(field));
      return true;
  }
  die("a statement has no kind");
}

bool Path::assume(Formula condition) {
  for (const Formula part : condition.conjuncts()) {
    if (part.is(false) || std::ranges::count(settled_, !part) != 0) return false;
    if (std::ranges::count(settled_, part) != 0) continue;
    settled_.push_back(part);
    guard_.push_back({.holds = part});
    if (part->kind != TermNode::kZero) continue;
    const Term sum(part->parts[0].node);
    const Term variable = sum - sum.offset();
    const auto is_it = [&](const StateVariable& each) { return each.is_control && each.symbol == variable; };
    if (now(variable) == variable && std::ranges::any_of(system_->variables, is_it)) {
      values_.bind(variable, -sum.offset());
      pinned_.bind(variable, -sum.offset());
    }
  }
  return true;
}

// What follows an alarm may take it to be false, since there is no proof unless it is.
bool Path::alarm(const Statement& statement) {
  if (hazards_ == nullptr) return true;
  if (statement.view == kNone) {
    const Formula condition = values_(statement.condition);
    if (Path failing = *this; failing.assume(condition)) failing.raise(statement.what);
    settled_.push_back(!condition);
    return !condition.is(true);
  }
  if (Path failing = *this; failing.pick(statement.view, statement.condition)) failing.raise(statement.what);
  for (const Record& record : records_) {
    if (record.view != statement.view) continue;
    Path failing = *this;
    failing.values_.bind(system_->views[record.view].fields, record.fields);
    if (failing.assume(failing.values_(statement.condition))) failing.raise(statement.what);
  }
  return true;
}

void Path::raise(const std::string& what) {
  if (std::ranges::count(*hazards_, guard_, &Hazard::guard) == 0) hazards_->push_back({what, guard_});
}

void Path::set(const std::vector<Update>& updates) {
  std::vector<Term> values;
  values.reserve(updates.size());
  for (const auto& [variable, value] : updates) {
    values.push_back(modulus_of(variable) == 0 ? now(value) : unwrapped(now(value), modulus_of(variable)));
  }
  for (size_t index = 0; index < updates.size(); ++index)
    values_.bind(updates[index].variable, values[index]);
}

bool Path::pick(uint32_t view, Formula condition) {
  Premise premise{.kind = Premise::kPick, .view = view};
  for (const Term field : system_->views[view].fields) {
    premise.inputs.push_back(symbol("picked." + text_of(field.node())));
    values_.bind(field, premise.inputs.back());
  }
  premise.holds = values_(condition);
  guard_.push_back(std::move(premise));
  return !guard_.back().holds.is(false);
}

void Path::read(uint32_t view, Term index) {
  const View& ring = system_->views[view];
  guard_.push_back({.kind = Premise::kRead,
                    .inputs = {symbol("read.laps"), symbol("read.value"), symbol("read.writer")},
                    .view = view,
                    .low = index});
  Term value = guard_.back().inputs[View::kValue];
  for (const Record& record : records_) {
    if (record.view != view) continue;
    value = ite(equal(mod(record.fields[View::kIndex] - index, ring.slots), 0), record.fields[View::kValue],
                value);
  }
  values_.bind(ring.fields[View::kValue], value);
}

Move Path::move() const {
  Move move{.guard = guard_, .records = records_};
  for (const StateVariable& variable : system_->variables) {
    const Term value = now(variable.symbol);
    if (value != variable.symbol && value != pinned_(variable.symbol)) {
      move.updates.push_back({variable.symbol, value});
    }
  }
  return move;
}

}  // namespace ringcheck::induction

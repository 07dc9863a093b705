#include "language/intervals.h"
#include "language/lowering/apart.h"
#include "language/lowering/lowering.h"
#include "language/syntax/diagnostics.h"

namespace ringcheck::language {
namespace {

// No variable, word or call has a part in it, nor a parameter or a `const` unless it `may_name_constants`.
bool is_spelt_out(const Node& node, const Scope& scope, bool may_name_constants) {
  if (node.kind == Node::kReference || node.kind == Node::kCall) {
    const Symbol* symbol = node.owner.empty() ? scope.find(node.name.text) : nullptr;
    if (symbol == nullptr) return false;
    const auto is_it = [&](const Name& member) { return member.text == node.name.text; };
    const bool is_member = symbol->members != nullptr && std::ranges::any_of(symbol->members->members, is_it);
    if (!is_member && symbol->kind != Symbol::kRecord &&
        !(may_name_constants && symbol->kind == Symbol::kConstant))
      return false;
  }
  return std::ranges::all_of(
      node.children, [&](const Node& child) { return is_spelt_out(child, scope, may_name_constants); });
}

}  // namespace

void Lowering::lower_thread(ProgramBuilder& builder, const Declaration& declaration, const Scope& scope,
                            Thread& thread) {
  Scope body(&scope, &builder.words[thread.host]);
  Lowering lowering(builder, thread, body);
  Emitter& out = lowering.out_;
  out.place(out.label(declaration.where));
  const Pc exit = out.label(declaration.end);
  lowering.frames_.push_back({.exit = exit});
  lowering.statements(declaration.body);
  out.place(exit);
  out.finish({.code = Code::kEnd, .where = declaration.end});
}

void Lowering::block(const Block& body) {
  Scope inner(scope_);
  const Entered entered(*this, inner);
  statements(body);
}

void Lowering::statements(const Block& body) {
  for (const Statement& each : body) {
    const Nested nested(depth_, each.where, "blocks and calls");
    if (out_.in_guard) {
      check_in_guard(each);
    } else if (each.kind != Statement::kConst && each.kind != Statement::kRoutine) {
      out_.emit({.code = Code::kReach, .where = each.where, .number = builder_.statement_mark(each.where)});
    }
    statement(each);
  }
}

void Lowering::statement(const Statement& statement) {
  switch (statement.kind) {
    case Statement::kVar:
      return declare_variable(*statement.binding, statement.where);
    case Statement::kConst:
      return builder_.declare_constant(*statement.binding, *scope_);
    case Statement::kRoutine:
      return builder_.declare_routine(*statement.routine, *scope_);
    case Statement::kAssign:
      return assignment(statement);
    case Statement::kCall:
      if (const Node& call = statement.operands[0];
          call.name.text == "progress" && (statement.is_fair || routine_of(call) == nullptr)) {
        return mark_progress(goal_named_by(call), statement);
      }
      return call_statement(statement.operands[0]);
    case Statement::kIf:
      return conditional(statement);
    case Statement::kLoop:
      return loop(statement);
    case Statement::kFor:
      return out_.in_guard ? unrolled_loop(statement) : counted_loop(statement);
    case Statement::kAwait:
      return await(statement);
    case Statement::kChoose:
      return choose(statement);
    case Statement::kAtomic:
      return atomic(statement);
    case Statement::kReturn:
      return return_from(statement);
    case Statement::kBreak:
    case Statement::kContinue:
      return leave_round(statement);
    case Statement::kAbort:
      return give_up(statement);
    case Statement::kFence:
      out_.emit({.code = Code::kFence, .where = statement.where});
      return;
    case Statement::kLoadFence:
      out_.emit({.code = Code::kLoadFence, .where = statement.where});
      return;
    case Statement::kStoreFence:
      out_.emit({.code = Code::kStoreFence, .where = statement.where});
      return;
    case Statement::kProgress:
      return mark_progress("", statement);
  }
}

void Lowering::give_up(const Statement& statement) {
  if (!builder_.program.old.infers_intent && !statement.operands.empty()) {
    refuse(statement.where,
           "an 'abort' names no queue pairs; write `abort;`, and say at top level after which faults the "
           "variant may give up, as in `may_abort link_failures > 1;`");
  }
  if (!builder_.program.old.infers_intent && statement.is_fair && frames_.back().routine != nullptr) {
    refuse(statement.where,
           "'fair abort' cannot stand in a routine, since some calls may be optional; let '{}' return a "
           "status, and write `fair abort;` behind each call that the program is sure to make",
           frames_.back().routine->name.text);
  }
  const bool may_change =
      std::ranges::any_of(statement.operands, [&](const Node& name) { return sets_variable(name); });
  for (const Node& name : statement.operands) end(name, may_change);  // An old trace has their steps.
  Instruction at{.code = Code::kAbort, .where = statement.where, .is_fair = statement.is_fair};
  if (statement.goal) {
    if (!statement.goal->is_unowned()) {
      refuse(statement.goal->where,
             "'for' takes the name of one goal, as in `abort for ring;` or `abort for ring[1];`");
    }
    at.text = name_of_goal(*statement.goal);
  }
  out_.finish(std::move(at));
}

void Lowering::mark_progress(std::string goal, const Statement& statement) {
  builder_.program.has_progress = true;
  out_.emit({.code = Code::kProgress,
             .where = statement.where,
             .is_fair = statement.is_fair,
             .text = std::move(goal)});
}

std::string Lowering::goal_named_by(const Node& call) {
  if (call.children.size() != 1 || !call.children[0].is_unowned()) {
    refuse(call.where,
           "'progress' takes the name of one goal, as in `progress(ring);` or `progress(ring[1]);`");
  }
  return name_of_goal(call.children[0]);
}

std::string Lowering::name_of_goal(const Node& goal) {
  if (const Symbol* symbol = scope_->find(goal.name.text);
      symbol != nullptr && goal.children.empty() &&
      (symbol->kind == Symbol::kVariable || symbol->kind == Symbol::kConstant)) {
    refuse(goal.where,
           "'{0}' is a value, but a goal needs a name; for one goal for each value, write "
           "`progress(ring[{0}]);`",
           goal.name.text);
  }
  std::string name = goal.name.text;
  for (const Node& index : goal.children) {
    name += fmt::format("[{}]", builder_.constant(index, *scope_));
  }
  return name;
}

void Lowering::note_given(const Symbol& symbol, Variable::Given given) {
  const size_t count = is_split(symbol) ? symbol.record->fields.size() : 1;
  for (size_t field = 0; field < count; ++field) thread_.variables[symbol.id + field].given = given;
}

void Lowering::declare_variable(const Binding& binding, Location where) {
  Symbol symbol{.kind = Symbol::kVariable, .record = record_of(*binding.type, *scope_)};
  if (!binding.shape.empty()) {
    symbol.shape = builder_.shape(binding, *scope_, builder_.variable_elements);
  }
  symbol.type = builder_.stored_type(*binding.type, *scope_, binding.name.text);
  add_variable(symbol, binding.name.text);
  using enum Variable::Given;
  const auto given = !binding.value                                ? kNothing
                     : is_spelt_out(*binding.value, *scope_, true) ? kSpeltOut
                                                                   : kComputed;
  note_given(symbol, given);
  const ExprId initial = binding.value ? right_side(*binding.value) : out_.constant(symbol.type.low, where);
  if (binding.value) {
    check_record(symbol.type, *binding.value);
  }
  store({&symbol}, initial, binding.name, where);
  scope_->declare(binding.name, std::move(symbol));
}

void Lowering::assignment(const Statement& statement) {
  const Node& target = statement.operands[0];
  const Node& source = statement.operands[1];
  if (const Field* field = field_of(target)) {
    return assign_field(*field, statement);
  }
  const bool may_change = sets_variable(source);
  Place place = own_place(target);
  place.index = out_.keep(place.index, may_change);
  ExprId result = kNone;
  if (statement.op == Op::kConst) {
    result = right_side(source);
  } else {
    const ExprId old =
        out_.keep(read(place, target.where), may_change && place.symbol->kind != Symbol::kWord);
    result = out_.operation(statement.op, statement.where, old, right_side(source));
  }
  check_record(place.symbol->type, source);
  store(place, result, target.name, statement.where);
}

void Lowering::check_settable(const Symbol& symbol, const Name& name) {
  if (symbol.read_only) {
    refuse(name.where, "'{}' counts the rounds of a for loop, so it is read-only", name.text);
  }
  if (out_.in_guard && (symbol.kind == Symbol::kWord || symbol.id < variables_before_guard_)) {
    refuse(name.where, "a guard calls '{}', so it can set only its own variables, and not '{}'",
           frames_.back().routine->name.text, name.text);
  }
}

void Lowering::store(const Place& place, ExprId value, const Name& name, Location where) {
  const Symbol& symbol = *place.symbol;
  check_settable(symbol, name);
  std::string subject = fmt::format("'{}'", name.text);
  if (symbol.kind == Symbol::kVariable) {
    return set_variable(place, value, std::move(subject), where);
  }
  const ExprId fitted = out_.keep(out_.fitted(value, symbol.type, std::move(subject), where), false);
  out_.emit({.code = Code::kStore, .where = where, .value = fitted, .word = {symbol.id, place.index}});
}

void Lowering::conditional(const Statement& statement) {
  const Pc after = out_.label(statement.where);
  for (const Arm& arm : statement.arms) {
    const Pc otherwise = out_.label(statement.where);
    if (arm.condition) {
      const Pc then = out_.label(statement.where);
      branch_on(*arm.condition, then, otherwise);
      out_.place(then);
    }
    block(arm.body);
    out_.jump(after);
    out_.place(otherwise);
  }
  out_.place(after);
}

// Every loop counts its rounds here. drop_needless_counters() and waits_of() rely on the layout: kEnterLoop,
// then the condition and the body, then kRound.
void Lowering::loop(const Statement& statement) {
  const Arm& arm = statement.arms[0];
  const uint32_t number = thread_.loops++;
  const Pc head = out_.label(statement.where);
  const Pc exit = out_.label(statement.where);
  out_.emit({.code = Code::kEnterLoop, .where = statement.where, .number = number});
  out_.place(head);
  const bool spells_loop =
      arm.condition && arm.condition->kind == Node::kNumber && arm.condition->number != 0;
  if (arm.condition && (!spells_loop || builder_.program.old.code_counts_as_written)) {
    const Pc body = out_.label(statement.where);
    branch_on(*arm.condition, body, exit);
    out_.place(body);
  }
  rounds(arm.body, number, exit, statement.where);
  out_.jump(head);
  out_.place(exit);
}

// The counter is tested before it is raised, so it never passes the last value.
void Lowering::counted_loop(const Statement& statement) {
  const Location where = statement.where;
  const ExprId first = out_.keep(value(statement.operands[0]), sets_variable(statement.operands[1]));
  const ExprId last = out_.keep(value(statement.operands[1]), true);
  const std::optional<int64_t> low = out_.constant_of(first);
  const std::optional<int64_t> high = out_.constant_of(last);
  Type type{low.value_or(INT64_MIN), std::max(low.value_or(INT64_MIN), high.value_or(INT64_MAX))};
  const std::optional<int64_t> excess = excess_of(builder_.program, last);
  if (excess) {
    type = type_to_length(type.low, *excess);
  }
  const Name& name = statement.binding->name;
  const uint32_t counter = out_.variable(name.text, type);
  Scope inner(scope_);
  inner.declare(name, {.kind = Symbol::kVariable, .id = counter, .type = type, .read_only = true});
  const Entered entered(*this, inner);

  const uint32_t number = thread_.loops++;
  const Pc start = out_.label(where);
  const Pc body = out_.label(where);
  const Pc raise = out_.label(where);
  const Pc exit = out_.label(where);
  out_.branch(out_.operation(Op::kLe, where, first, last), start, exit, where);
  out_.place(start);
  out_.assign(counter, first, where);
  out_.emit({.code = Code::kEnterLoop, .where = where, .number = number});
  out_.place(body);
  rounds(statement.arms[0].body, number, exit, where);
  const ExprId current = out_.read(counter, where);
  out_.branch(out_.operation(Op::kLt, where, current, last), raise, exit, where);
  out_.place(raise);
  // The min changes no value. It shows the range analysis that the counter stays within `last`.
  const ExprId one = out_.constant(1, where);
  const ExprId below =
      high || excess ? current
                     : out_.operation(Op::kMin, where, current, out_.operation(Op::kSub, where, last, one));
  out_.emit({.code = Code::kAssign,
             .where = where,
             .variable = counter,
             .value = out_.operation(Op::kAdd, where, below, one),
             .text = std::string(kCounts)});
  out_.jump(body);
  out_.place(exit);
}

void Lowering::rounds(const Block& body, uint32_t number, Pc exit, Location where) {
  const Pc again = out_.label(where);
  frames_.back().loops.push_back({again, exit, held_.size()});
  block(body);
  frames_.back().loops.pop_back();
  out_.place(again);
  out_.emit({.code = Code::kRound, .where = where, .number = number});
}

void Lowering::leave_round(const Statement& statement) {
  const bool breaks = statement.kind == Statement::kBreak;
  const std::vector<Loop>& loops = frames_.back().loops;
  if (loops.empty()) {
    refuse(statement.where, "'{}' is outside any loop", breaks ? "break" : "continue");
  }
  leave_for(breaks ? loops.back().exit : loops.back().again, loops.back().locks, statement.where);
}

void Lowering::return_from(const Statement& statement) {
  const Frame frame = frames_.back();  // A copy, as the value may be a call.
  const bool gives_value = frame.routine != nullptr && frame.routine->result;
  if (!gives_value && !statement.operands.empty()) {
    refuse(statement.where, "{} returns no value",
           frame.routine == nullptr ? "a thread" : fmt::format("'{}'", frame.routine->name.text));
  }
  if (gives_value) {
    const std::string subject = fmt::format("the result of '{}'", frame.routine->name.text);
    if (statement.operands.empty()) {
      refuse(statement.where, "this return needs a value, {}", subject);
    }
    // A routine that does nothing but return a parameter is a name for it.
    const bool does_more = &statement != &frame.routine->body.front();
    if (!is_spelt_out(statement.operands[0], *scope_, does_more))
      note_given(frame.result, Variable::Given::kByNoVar);
    set_variable({&frame.result}, right_side(statement.operands[0]), subject, statement.where);
    check_record(frame.result.type, statement.operands[0]);
  }
  leave_for(frame.exit, frame.locks, statement.where);
}

}  // namespace ringcheck::language

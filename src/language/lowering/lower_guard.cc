// The engines rely on two things of a guard: its code has no cycle, and a try that fails leaves nothing
// changed. A routine that a guard calls is held to both.
#include "language/limits.h"
#include "language/lowering/lowering.h"
#include "language/lowering/uncalled.h"
#include "language/syntax/diagnostics.h"

namespace ringcheck::language {
namespace {

// Whether the call stands where its being false cannot make the condition true.
bool only_helps(const Node& condition, const Node& call) {
  const bool joins = (condition.kind == Node::kOperator || condition.kind == Node::kQuantifier) &&
                     (condition.op == Op::kAnd || condition.op == Op::kOr);
  return &condition == &call || (joins && std::ranges::any_of(condition.children, [&](const Node& part) {
                                   return only_helps(part, call);
                                 }));
}

}  // namespace

void Lowering::await(const Statement& statement) {
  out_.in_guard = true;
  guard(statement.operands[0], out_.emit({.code = Code::kAwait, .where = statement.where}), statement.where);
}

void Lowering::choose(const Statement& statement) {
  const Pc choice = out_.finish({.code = Code::kChoose, .where = statement.where});
  const Pc after = out_.label(statement.where);
  const auto add_arm = [&](const Node& condition, const Block& body) {
    if (std::ssize(thread_.code[choice].arms) >= limits::kArms) {
      refuse(statement.where, "this choose has more than the limit of {} arms", limits::kArms);
    }
    const Pc start = out_.label(condition.where);
    thread_.code[choice].arms.push_back(start);
    out_.place(start);
    guard(condition, choice, statement.where);
    block(body);
    out_.jump(after);
  };
  for (const Arm& arm : statement.arms) {
    const Node& condition = *arm.condition;
    if (condition.kind != Node::kRepeat) {
      add_arm(condition, arm.body);
      continue;
    }
    const Unrolled values = unrolled(condition);
    for (int64_t i = 0; i < values.count; ++i) {
      with_constant(condition.name, values.first + i, [&] { add_arm(condition.children[0], arm.body); });
    }
    if (values.count > 0 || builder_.program.old.infers_intent) continue;
    // No constant lifts a goal, so an arm that is left out keeps its `progress`, where no run comes.
    for (const std::string& goal : goals_named_in(builder_, arm.body, *scope_, condition.name.text)) {
      out_.place(out_.label(condition.where));
      mark_progress(goal, statement);
      out_.jump(after);
    }
  }
  if (thread_.code[choice].arms.empty()) {
    add_arm({.where = statement.where, .number = 0}, {});  // It waits for ever.
  }
  out_.place(after);
}

void Lowering::guard(const Node& condition, Pc retry_at, Location where) {
  out_.in_guard = true;
  variables_before_guard_ = thread_.variables.size();
  frames_before_guard_ = frames_.size();
  latest_guard_ = &condition;
  const Pc passed = out_.label(where);
  const Pc failed = out_.label(where);
  branch_on(condition, passed, failed);
  out_.place(failed);
  out_.finish({.code = Code::kRetry, .where = where, .next = retry_at});
  out_.in_guard = false;
  out_.place(passed);
}

void Lowering::check_only_waited_for(const Node& call) const {
  if (!out_.in_guard || out_.guard_call || !only_helps(*latest_guard_, call)) {
    refuse(call.where,
           "'{}' can only be waited for: it must stand in an 'await' or a 'when', joined to the rest "
           "by '&&' or '||'",
           call.name.text);
  }
}

// The engines also rely on this: `quiet()` can tell that the fabric has come to rest, never that it has not.
ExprId Lowering::quiet(const Node& call) {
  const Node* first = out_.in_guard && !out_.guard_call ? latest_guard_ : nullptr;
  while (first != nullptr && first->kind == Node::kOperator && first->op == Op::kAnd) {
    first = &first->children[takes_step(first->children[0]) ? 0 : 1];
  }
  if (first != &call) {
    refuse(call.where,
           "'quiet' can only be waited for: it must stand in an 'await' or a 'when', joined to the rest by "
           "'&&' and ahead of every load and test, as in `when (armed && quiet() && !has_notice(q))`");
  }
  const uint32_t result = out_.temporary();
  out_.emit({.code = Code::kQuiet, .where = call.where, .variable = result});
  return out_.read(result, call.where);
}

// store() checks what an assignment sets, and call_value() what an expression calls.
void Lowering::check_in_guard(const Statement& statement) {
  const std::string& name = frames_.back().routine->name.text;
  switch (statement.kind) {
    case Statement::kConst:
    case Statement::kAssign:
    case Statement::kIf:
    case Statement::kReturn:
    case Statement::kBreak:
    case Statement::kContinue:
      return;
    case Statement::kVar:
      if (!statement.binding->shape.empty()) {
        refuse(statement.where, "a guard calls '{}', so it cannot declare an array", name);
      }
      return;
    case Statement::kFor:
    case Statement::kLoop:
      if (statement.kind == Statement::kLoop || !is_constant(statement.operands[0]) ||
          !is_constant(statement.operands[1])) {
        refuse(statement.where,
               "a guard calls '{}', so its only loops can be 'for' loops with constant bounds", name);
      }
      return;
    default:
      if (statement.kind != Statement::kCall || routine_of(statement.operands[0]) == nullptr) {
        refuse(statement.where, "a guard calls '{}', so it can only load, test and compute", name);
      }
  }
}

void Lowering::unrolled_loop(const Statement& statement) {
  const Unrolled values = builder_.unrolled(statement.operands[0], statement.operands[1], *scope_);
  const Pc exit = out_.label(statement.where);
  for (int64_t i = 0; i < values.count; ++i) {
    const Pc again = out_.label(statement.where);
    frames_.back().loops.push_back({again, exit, held_.size()});
    with_constant(statement.binding->name, values.first + i, [&] { block(statement.arms[0].body); });
    frames_.back().loops.pop_back();
    out_.place(again);
  }
  out_.place(exit);
}

}  // namespace ringcheck::language

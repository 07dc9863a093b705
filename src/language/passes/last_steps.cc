#include "language/passes/last_steps.h"

#include <set>

namespace ringcheck::language {

bool comes_before_aborts(const Thread& thread, Pc start, const StepTest& is_wanted) {
  bool gives_up = false;
  walk(thread, start, [&](Pc pc) {
    gives_up = gives_up || is_plain_abort(thread.code[pc]);
    return !gives_up && !is_wanted(thread.code[pc]);
  });
  return !gives_up;
}

bool gives_up_straight_at(const Thread& thread, const StepTest& is_a_look) {
  using enum Code;
  const auto tells = [&](const Instruction& at) {
    return is_a_look(at) && (at.code == kPoll || at.code == kFailed);
  };
  const auto is_blind = [&](const Instruction& at) {
    return !is_step(at.code) || is_fence(at.code) || at.code == kPost || at.code == kStore ||
           at.code == kClose || at.code == kAbort || (is_a_look(at) && !tells(at));
  };
  const auto can_give_up_at_once = [&](Pc start) {
    bool found = false;
    walk(thread, start, [&](Pc pc) {
      const Instruction& at = thread.code[pc];
      found = found || is_plain_abort(at);
      return is_blind(at) || at.code == kChoose || (at.in_guard && tells(at));
    });
    return found;
  };
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    const Instruction& at = thread.code[pc];
    if ((pc == 0 || !is_blind(at)) && !comes_before_aborts(thread, pc, tells)) return false;
    const bool bides =
        at.code == kQuiet || at.code == kExpired || (tells(at) && !can_give_up_at_once(at.next));
    if (bides && can_reach(thread, pc, is_plain_abort)) return false;
  }
  return true;
}

bool is_behind_status(const Program& program, const Thread& thread, int64_t status,
                      const StepTest& is_wanted) {
  std::set<int64_t> polled;  // The variables that get a status.
  for (const Instruction& at : thread.code) {
    if (at.code == Code::kPoll) polled.insert(at.variable);
  }
  const auto is_status = [&](const Expr& expr) { return expr.op == Op::kVar && polled.contains(expr.value); };
  for (const Instruction& at : thread.code) {
    if (at.code == Code::kAssign && is_status(program.exprs[at.value])) polled.insert(at.variable);
  }
  const auto compares = [&](const Expr& variable, const Expr& constant) {
    return constant.op == Op::kConst && constant.value == status && is_status(variable);
  };
  Thread pruned = thread;
  for (Instruction& at : pruned.code) {
    if (at.code != Code::kBranch) continue;
    const Expr& test = program.exprs[at.value];
    if (test.op != Op::kEq && test.op != Op::kNe) continue;
    const Expr& left = program.exprs[test.a];
    const Expr& right = program.exprs[test.b];
    if (compares(left, right) || compares(right, left))
      at.next = at.other = test.op == Op::kNe ? at.next : at.other;
  }
  return !can_reach(pruned, 0, is_wanted);
}

}  // namespace ringcheck::language

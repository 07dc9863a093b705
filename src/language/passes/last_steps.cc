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

bool is_last_news(const Thread& thread, const StepTest& is_wanted) {
  const auto is_blind = [](Code code) {
    using enum Code;
    return !is_step(code) || is_fence(code) || code == kPost || code == kStore || code == kClose ||
           code == kAbort;
  };
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    if ((pc == 0 || !is_blind(thread.code[pc].code)) && !comes_before_aborts(thread, pc, is_wanted))
      return false;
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

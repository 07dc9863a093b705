#include "compiler/stubborn/trends.h"

#include "language/intervals.h"
#include "language/traverse.h"

namespace ringcheck::compiler {
namespace {

constexpr uint8_t kBothTrends = kRises | kFalls;

uint8_t reversed(uint8_t trends) {
  return ((trends & kRises) != 0 ? kFalls : 0) | ((trends & kFalls) != 0 ? kRises : 0);
}

// The trends of the variable that never lower the expression.
uint8_t trends_that_lift(const Program& program, ExprId id, uint32_t variable) {
  bool mentions = false;
  for_each_part(program, id, [&](const Expr& part) {
    mentions = mentions || (part.op == Op::kVar && part.value == variable);
  });
  const Expr& expr = program.exprs[id];
  const auto lift = [&](ExprId operand) { return trends_that_lift(program, operand, variable); };
  if (!mentions || expr.may_fail || language::contains(expr.range, language::kEverything)) {
    return mentions ? 0 : kBothTrends;  // It may wrap at 64 bits.
  }
  // clang-format off
  switch (expr.op) {
    case Op::kVar: return expr.a == kNone ? kRises : 0;
    case Op::kAdd: case Op::kMin: case Op::kMax: return lift(expr.a) & lift(expr.b);
    case Op::kSub: case Op::kGt: case Op::kGe: return lift(expr.a) & reversed(lift(expr.b));
    case Op::kLt: case Op::kLe: return reversed(lift(expr.a)) & lift(expr.b);
    default: return 0;
  }
  // clang-format on
}

uint8_t welcomed_by(const Plan& plan, uint32_t id, const Instruction& load) {
  const Thread& thread = plan.program.threads[id];
  const Instruction& test = thread.code[load.next];
  if (!load.in_guard || test.code != Code::kBranch || !test.in_guard ||
      thread.code[test.other].code != Code::kRetry || plan.liveness.live(id, test.next, load.variable) ||
      plan.program.exprs[test.value].range.low < 0 || plan.program.exprs[test.value].may_fail) {
    return 0;
  }
  return trends_that_lift(plan.program, test.value, load.variable);
}

}  // namespace

std::vector<uint8_t> welcomed_trends(const Plan& plan) {
  const Program& program = plan.program;
  std::vector<uint8_t> trends(program.arrays.size() * program.threads.size(), kBothTrends);
  for (uint32_t id = 0; id < program.threads.size(); ++id) {
    const Thread& thread = program.threads[id];
    std::set<Pc> later;  // Steps that come after another in their guard.
    for (const Instruction& at : thread.code) {
      for (const Pc pc :
           at.in_guard&& is_step(at.code) ? next_steps(thread, at.next, true) : std::vector<Pc>()) {
        later.insert(pc);
      }
    }
    for (Pc pc = 0; pc < thread.code.size(); ++pc) {
      if (const Instruction& at = thread.code[pc]; reads_word(at.code)) {
        trends[at.word.array * program.threads.size() + id] &=
            later.contains(pc) || at.variable == kNone ? 0 : welcomed_by(plan, id, at);
      }
    }
  }
  return trends;
}

}  // namespace ringcheck::compiler

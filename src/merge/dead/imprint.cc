// Whatever does not tell is the same for two values whose imprints agree so far. A number that tells is noted
// as soon as it decides a branch, can fail, or goes into something that is not one number.
#include "merge/dead/imprint.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "language/intervals.h"
#include "merge/dead/local_run.h"

namespace ringcheck {
namespace {

constexpr size_t kLongestImprint = 96;  // Behind one step, on all branches together.

constexpr int64_t kLesser = INT64_MAX;  // As a place, which is otherwise an expression or a variable.

bool can_fail_or_wrap(const Expr& expr, const Type& a, const Type& b) {
  const bool is_bounded = expr.op == Op::kIndex || expr.op == Op::kWrap;
  return is_bounded            ? !language::contains({0, expr.value - 1}, a)
         : expr.op == Op::kFit ? !language::contains(expr.range, a)
                               : language::may_be_undefined(expr.op, b);
}

}  // namespace

Imprinter::Imprinter(const Program& program, const Liveness& liveness, uint32_t thread,
                     std::span<const Pc> steps)
    : program_(program), liveness_(liveness), id_(thread), thread_(program.threads[thread]), steps_(steps) {
  for (const Variable& variable : thread_.variables) {
    unknown_.push_back({variable.type.low, variable.type.high});
  }
}

Imprint Imprinter::of(int64_t value, uint32_t cursor, int64_t least) {
  for (const Pc pc : steps_) {
    const Instruction& step = thread_.code[pc];
    Scalars scalars = unknown_;
    scalars[cursor].low = least;
    scalars[step.variable] = {value, value, true};
    budget_ = step.index == kNone ? kLongestImprint : 0;
    imprint_.insert(imprint_.end(), {INT64_MIN, pc});
    run(step.next, std::move(scalars));
  }
  return std::exchange(imprint_, {});
}

// The budget tells the instruction, and the round of its loop.
void Imprinter::note(int64_t place, Known& known) {
  if (std::exchange(known.tells, false)) {
    imprint_.insert(imprint_.end(), {static_cast<int64_t>(budget_), place, known.low});
  }
}

Imprinter::Known Imprinter::evaluate(ExprId id, const Scalars& scalars) {
  if (id == kNone) {
    return {};
  }
  const Expr& expr = program_.exprs[id];
  Known a = evaluate(expr.a, scalars);
  if (expr.op == Op::kVar) {
    note(expr.a, a);
    return scalars[expr.value];
  }
  // The first operand of these decides whether another is evaluated.
  const bool picks = expr.op == Op::kAnd || expr.op == Op::kOr || expr.op == Op::kCond;
  if (picks) {
    note(expr.a, a);
  }
  const bool may_hold = language::may_be_nonzero(a.range());
  const bool may_not = language::may_be_zero(a.range());
  Known b = evaluate(!picks || (expr.op == Op::kOr ? may_not : may_hold) ? expr.b : kNone, scalars);
  Known c = evaluate(may_not ? expr.c : kNone, scalars);
  const Type range = language::range_of(expr, a.range(), b.range(), c.range());
  // Of the lesser operand of a `max`, only that it was the lesser is left.
  if (expr.op == Op::kMax && a.tells != b.tells && (a.tells ? a.high <= b.low : b.high <= a.low)) {
    Known lesser{a.tells ? expr.a : expr.b, 0, true};
    note(kLesser, lesser);
    return {range.low, range.high};
  }
  if (range.low != range.high || can_fail_or_wrap(expr, a.range(), b.range())) {
    note(expr.a, a);
    note(expr.b, b);
    note(expr.c, c);
  }
  return {range.low, range.high, a.tells || b.tells || c.tells};
}

void Imprinter::run(Pc pc, Scalars scalars) {
  const auto tells = [&](uint32_t variable) {
    return scalars[variable].tells && liveness_.live(id_, pc, variable);
  };
  const auto variables = std::views::iota(0U, static_cast<uint32_t>(scalars.size()));
  while (budget_ != 0 && is_private_work(thread_, thread_.code[pc]) &&
         std::ranges::any_of(variables, tells)) {
    --budget_;
    const Instruction& at = thread_.code[pc];
    Known found = evaluate(at.value, scalars);
    pc = at.next;
    if (at.code == Code::kAssign) {
      scalars[at.variable] = found;
      continue;
    }
    note(at.value, found);
    if (at.code == Code::kBranch && language::may_be_zero(found.range())) {
      run(at.other, scalars);
    }
    if ((at.code == Code::kBranch || at.code == Code::kAssert) && !language::may_be_nonzero(found.range())) {
      return;
    }
  }
  imprint_.insert(imprint_.end(), {INT64_MIN, pc});
  for (const uint32_t variable : variables) {
    if (tells(variable)) {
      note(~int64_t{variable}, scalars[variable]);
    }
  }
}

}  // namespace ringcheck

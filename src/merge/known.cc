#include "merge/known.h"

#include "language/evaluate.h"

namespace ringcheck {

std::optional<int64_t> known_value(const Program& program, ExprId id, const KnownVariables& variables) {
  const Expr& expr = program.exprs[id];
  const auto of = [&](ExprId operand) { return known_value(program, operand, variables); };
  if (expr.op == Op::kConst) {
    return expr.value;
  }
  if (expr.op == Op::kVar || expr.op == Op::kWord) {
    return expr.op == Op::kVar && expr.a == kNone ? variables(expr.value) : std::nullopt;
  }
  const std::optional<int64_t> a = of(expr.a);
  if (expr.op == Op::kIndex || expr.op == Op::kFit) {
    return a;
  }
  if (expr.op == Op::kCond) {
    return a ? of(*a != 0 ? expr.b : expr.c) : std::nullopt;
  }
  if (expr.op == Op::kWrap) {
    return a ? apply(Op::kMod, *a, expr.value) : std::nullopt;
  }
  const std::optional<int64_t> b = expr.b == kNone ? 0 : of(expr.b);
  if (expr.op == Op::kAnd && (a == 0 || b == 0)) {
    return 0;
  }
  if (expr.op == Op::kOr && (a.value_or(0) != 0 || b.value_or(0) != 0)) {
    return 1;
  }
  return a && b ? apply(expr.op, *a, *b) : std::nullopt;
}

}  // namespace ringcheck

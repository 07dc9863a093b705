// Native code for expressions. Their ranges decide which checks and sign corrections can be left out.
#include "base/error.h"
#include "compiler/code/codegen.h"
#include "compiler/code/wide_code.h"

namespace ringcheck::compiler {
namespace {

constexpr int64_t kOutOfRange = status_of(ViolationKind::kRange);

// The quotient, rounded down, and the remainder.
std::pair<Value, Value> divide(Value a, Value b, bool both_positive) {
  if (both_positive) {
    return {a / b, a % b};
  }
  const Value negates = b == -1;  // The one division that can overflow.
  const Value quotient = select(negates, 0 - a, divide_signed(a, select(negates, 1, b)));
  const Value remainder = a - quotient * b;
  const Value rounded_up = remainder != 0 && (remainder ^ b) < 0;
  return {quotient - rounded_up, remainder + select(rounded_up, b, 0)};
}

// Whether evaluating it when its guard is false can do no harm.
bool is_harmless(const Program& program, ExprId id) {
  if (id == kNone) {
    return true;
  }
  const Expr& expr = program.exprs[id];
  const bool indexes = (expr.op == Op::kVar || expr.op == Op::kWord) && expr.a != kNone &&
                       program.exprs[expr.a].op != Op::kConst;
  const bool divides = (expr.op == Op::kDiv || expr.op == Op::kMod) && program.exprs[expr.b].op != Op::kConst;
  return !expr.may_fail && sequence_of_operands(program, expr) == kNone && !indexes && !divides &&
         expr.op != Op::kWrap && is_harmless(program, expr.a) && is_harmless(program, expr.b) &&
         is_harmless(program, expr.c);
}

Value operate(Emitter& code, const Program& program, const Expr& expr, Value a, Value b) {
  if (expr.may_fail && (expr.op == Op::kShl || expr.op == Op::kShr)) {
    code.leave_if(!below(b, 64), kOutOfRange);
  }
  if (expr.op == Op::kDiv || expr.op == Op::kMod) {
    code.leave_if(expr.may_fail ? b == 0 : 0, kOutOfRange);
    const auto [quotient, remainder] =
        divide(a, b, program.exprs[expr.a].range.low >= 0 && program.exprs[expr.b].range.low >= 0);
    return expr.op == Op::kDiv ? quotient : remainder;
  }
  // clang-format off
  switch (expr.op) {
    case Op::kNeg: return 0 - a;
    case Op::kNot: return !a;
    case Op::kBitNot: return ~a;
    case Op::kAdd: return a + b;
    case Op::kSub: return a - b;
    case Op::kMul: return a * b;
    case Op::kShl: return a << b;
    case Op::kShr: return shift_signed(a, b);
    case Op::kBitAnd: return a & b;
    case Op::kBitOr: return a | b;
    case Op::kBitXor: return a ^ b;
    case Op::kMin: return select(a < b, a, b);
    case Op::kMax: return select(a < b, b, a);
    case Op::kEq: return a == b;
    case Op::kNe: return a != b;
    case Op::kLt: return a < b;
    case Op::kLe: return a <= b;
    case Op::kGt: return a > b;
    case Op::kGe: return a >= b;
    default: die("an operator has no native code");
  }
  // clang-format on
}

}  // namespace

Value Codegen::fit(Value value, const Range& from, const Type& to) const {
  if (is_counted_record(to)) return value;
  if (to.sequence != kNone) {
    const WideCode wide(*this, to.sequence);
    code.leave_if(
        wide.compare(Op::kLt, value, to.low) || wide.compare(Op::kGt, value, wide.length() + to.excess),
        kOutOfRange);
    return value;
  }
  if (to.low <= from.low && from.high <= to.high) {
    return value;
  }
  const Value outside = value < to.low || value > to.high;
  if (!to.wraps) {
    code.leave_if(outside, kOutOfRange);
    return value;
  }
  const auto wrapped = [&] {
    code.reach_if(to.high != 0, program.points.wrapped(to.mod));
    return divide(value, Value(to.high) + 1, from.low >= 0).second;
  };
  return code.either(outside, wrapped, [&] { return value; });
}

Value Codegen::fit_value_of(ExprId id, Value value, const Type& to) const {
  const Type& from = program.exprs[id].range;
  if (from.sequence == kNone || to.sequence != kNone) {
    return fit(value, Range(from.low, from.high), to);
  }
  const WideCode wide(*this, from.sequence);
  if (to.wraps) {
    return fit(wide.residue(id, value), Range(0, INT64_MAX), to);
  }
  code.leave_if(wide.compare(Op::kLt, value, to.low) || wide.compare(Op::kGt, value, to.high), kOutOfRange);
  return value;
}

Value Codegen::evaluate(ExprId id, const Variables& variables) const {
  if (id == kNone) {
    return 0;
  }
  const Expr& expr = program.exprs[id];
  if (expr.op == Op::kConst) {
    return expr.value;
  }
  const Value a = evaluate(expr.a, variables);
  const auto of = [&](ExprId operand) { return evaluate(operand, variables); };
  const auto fitted = [&](const Type& to) { return fit_value_of(expr.a, a, to); };
  const WideCode wide(*this, sequence_of_operands(program, expr));
  const auto b_is_true = [&] { return of(expr.b) != 0; };
  const bool branch_free = is_harmless(program, expr.b) && is_harmless(program, expr.c);
  switch (expr.op) {
    case Op::kVar:
      return WideCode(*this, expr.range.sequence).read(variables(expr.value, a));
    case Op::kWord:
      return layout.memory[expr.value].get(code, a);
    case Op::kIndex:
      return fitted({0, expr.value - 1});
    case Op::kFit:
      return fitted({expr.range.low, expr.range.high, false, kNone, expr.range.sequence, expr.range.excess});
    case Op::kWrap:
      return fitted({0, expr.value - 1, true, expr.mod});
    case Op::kAnd:
      return branch_free ? a && of(expr.b) : code.either(a, b_is_true, [] { return 0; });
    case Op::kOr:
      return branch_free ? a || of(expr.b) : code.either(a, [] { return 1; }, b_is_true);
    case Op::kCond:
      return branch_free ? select(a, of(expr.b), of(expr.c))
                         : code.either(a, [&] { return of(expr.b); }, [&] { return of(expr.c); });
    case Op::kLength:
      return WideCode(*this, expr.range.sequence).length();
    case Op::kNear:
      return wide.near(a);
    case Op::kPack:
      return a + of(expr.b) * kTagUnit;
    case Op::kCountOf:
      return without_tag(a);
    case Op::kTagOf:
      return (a + kTagUnit / 2) / kTagUnit;
    default: {
      const auto [left, right] = wide.operands(expr, a, of(expr.b));
      return operate(code, program, expr, left, right);
    }
  }
}

}  // namespace ringcheck::compiler

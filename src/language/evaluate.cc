#include "language/evaluate.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"

namespace ringcheck {
namespace {

constexpr uint64_t bits(int64_t value) { return static_cast<uint64_t>(value); }
constexpr int64_t number(uint64_t value) { return static_cast<int64_t>(value); }

int64_t floor_divide(int64_t a, int64_t b) {
  if (b == -1) {
    return number(0 - bits(a));
  }
  return a / b - (a % b != 0 && (a < 0) != (b < 0) ? 1 : 0);
}

int64_t floor_modulo(int64_t a, int64_t b) {
  if (b == -1) {
    return 0;
  }
  const int64_t rest = a % b;
  return rest != 0 && (rest < 0) != (b < 0) ? rest + b : rest;
}

class Evaluator {
 public:
  Evaluator(const Program& program, const Environment& environment, Evaluation& result)
      : program_(program), environment_(environment), result_(result) {}

  // After a failure every expression gives 0 and reads nothing.
  int64_t value_of(ExprId id) {
    const Expr& expr = program_.exprs[id];
    const int64_t a = expr.a == kNone ? 0 : value_of(expr.a);
    if (result_.failure) {
      return 0;
    }
    switch (expr.op) {
      case Op::kConst:
        return expr.value;
      case Op::kVar:
        return environment_.variable(static_cast<uint32_t>(expr.value), static_cast<uint32_t>(a));
      case Op::kWord:
        return environment_.word(program_.arrays[expr.value].first + static_cast<uint32_t>(a));
      case Op::kIndex:
        return a >= 0 && a < expr.value ? a
                                        : fail(expr, fmt::format("index {} is outside 0..{} for {}", a,
                                                                 expr.value - 1, expr.subject));
      case Op::kFit:
        return a >= expr.range.low && a <= expr.range.high
                   ? a
                   : fail(expr, fmt::format("{} does not fit {}, which holds {}..{}", a, expr.subject,
                                            expr.range.low, expr.range.high));
      case Op::kWrap:
        result_.wrapped = a < 0 || a >= expr.value ? expr.mod : result_.wrapped;
        return floor_modulo(a, expr.value);
      case Op::kAnd:
        return a != 0 && value_of(expr.b) != 0 ? 1 : 0;
      case Op::kOr:
        return a != 0 || value_of(expr.b) != 0 ? 1 : 0;
      case Op::kCond:
        return value_of(a != 0 ? expr.b : expr.c);
      default:
        return operate(expr, a);
    }
  }

 private:
  int64_t operate(const Expr& expr, int64_t a) {
    const int64_t b = expr.b == kNone ? 0 : value_of(expr.b);
    if (result_.failure) {
      return 0;
    }
    const std::optional<int64_t> value = apply(expr.op, a, b);
    if (value && expr.remainder != kNone) environment_.took_remainder(expr, a, b);
    return value ? *value : fail(expr, why_undefined(expr.op, b));
  }

  int64_t fail(const Expr& expr, std::string message) {
    result_.failure = RangeFailure{std::move(message), expr.where};
    return 0;
  }

  const Program& program_;
  const Environment& environment_;
  Evaluation& result_;
};

}  // namespace

std::optional<int64_t> apply(Op op, int64_t a, int64_t b) {
  if (((op == Op::kDiv || op == Op::kMod) && b == 0) ||
      ((op == Op::kShl || op == Op::kShr) && bits(b) > 63)) {
    return std::nullopt;
  }
  // clang-format off
  switch (op) {
    case Op::kNeg: return number(0 - bits(a));
    case Op::kNot: return a == 0;
    case Op::kBitNot: return ~a;
    case Op::kAdd: return number(bits(a) + bits(b));
    case Op::kSub: return number(bits(a) - bits(b));
    case Op::kMul: return number(bits(a) * bits(b));
    case Op::kDiv: return floor_divide(a, b);
    case Op::kMod: return floor_modulo(a, b);
    case Op::kShl: return number(bits(a) << b);
    case Op::kShr: return a >> b;
    case Op::kBitAnd: return a & b;
    case Op::kBitOr: return a | b;
    case Op::kBitXor: return a ^ b;
    case Op::kMin: return std::min(a, b);
    case Op::kMax: return std::max(a, b);
    case Op::kEq: return a == b;
    case Op::kNe: return a != b;
    case Op::kLt: return a < b;
    case Op::kLe: return a <= b;
    case Op::kGt: return a > b;
    case Op::kGe: return a >= b;
    case Op::kAnd: return a != 0 && b != 0;
    case Op::kOr: return a != 0 || b != 0;
    default: die("apply() needs an operator");
  }
  // clang-format on
}

std::string why_undefined(Op op, int64_t b) {
  return op == Op::kShl || op == Op::kShr ? fmt::format("a shift by {} is outside 0..63", b)
                                          : "division by zero";
}

std::optional<int64_t> fit(const Type& type, int64_t value) {
  if (value >= type.low && value <= type.high) {
    return value;
  }
  return type.wraps ? std::optional(floor_modulo(value, type.high + 1)) : std::nullopt;
}

std::string to_string(const Type& type) {
  return type.wraps ? fmt::format("mod {}", type.high + 1) : fmt::format("{}..{}", type.low, type.high);
}

Evaluation evaluate(const Program& program, ExprId expr, const Environment& environment) {
  Evaluation result;
  const int64_t value = Evaluator(program, environment, result).value_of(expr);
  result.value = result.failure ? 0 : value;
  return result;
}

std::optional<int64_t> known_value(const Program& program, ExprId id, const KnownVariables& variables) {
  const Expr& expr = program.exprs[id];
  const auto of = [&](ExprId operand) { return known_value(program, operand, variables); };
  if (expr.op == Op::kConst) {
    return expr.value;
  }
  if (expr.op >= Op::kLength) {
    return std::nullopt;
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

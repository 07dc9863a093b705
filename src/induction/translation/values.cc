#include "induction/translation/values.h"

#include "base/error.h"
#include "induction/logic/unproved.h"
#include "language/evaluate.h"
#include "language/frontend.h"
#include "language/length/length.h"

namespace ringcheck::induction {
namespace {

constexpr int64_t kLargestValue = int64_t{1} << 61;
// By language/sequences.h, a count is only moved a little, compared or reduced, so it cannot overflow. It
// passes for a value of this size, and is checked where it becomes a plain one.
constexpr int64_t kLargestCount = int64_t{1} << 40;
constexpr int64_t kLeastUnwrapped = 6;

// The modulus that an expression ends in, or 0.
int64_t reduces_by(const Program& program, ExprId id) {
  if (id == kNone) return 0;
  const Expr& expr = program.exprs[id];
  if (expr.op == Op::kFit) return reduces_by(program, expr.a);
  if (expr.op == Op::kWrap) return expr.value;
  if ((expr.op != Op::kMod && expr.op != Op::kBitAnd) || program.exprs[expr.b].op != Op::kConst) return 0;
  return std::min(program.exprs[expr.b].value, kLargestValue) + (expr.op == Op::kBitAnd ? 1 : 0);
}

// `term & mask`. Each run of ones is the difference of two remainders.
Term masked(Term term, int64_t mask) {
  if (mask < 0) return term - masked(term, ~mask);
  if (mask == 0) return 0;
  const int64_t lowest = mask & -mask;
  const int64_t past = (mask + lowest) & ~mask;
  return mod(term, past) - mod(term, lowest) + masked(term, mask + lowest - past);
}

Formula truth_of(Term term) { return differ(term, 0); }

}  // namespace

class Values::Evaluation {
 public:
  // With a bound on its magnitude.
  struct Value {
    Term term;
    __int128 reach = 1;
  };

  Evaluation(const Values& values, const Reader& read, Command& command)
      : values_(values), read_(read), command_(command) {}

  // It is evaluated only where `when` holds.
  Value of(ExprId id, Formula when) {
    if (id == kNone || when.is(false)) return {};
    const Expr& expr = values_.program_.exprs[id];
    Value value = unchecked(id, when);
    if (value.reach > kLargestValue) {
      command_.alarm(when && (value.term < -kLargestValue || value.term > kLargestValue),
                     "a value near the limit of 64 bits" + values_.at(expr.where));
      value.reach = kLargestValue;
    }
    return value;
  }

 private:
  static Value flag(Formula formula) { return {as_number(formula)}; }

  Value unchecked(ExprId id, Formula when) {
    const Expr& expr = values_.program_.exprs[id];
    const Value a = of(expr.a, when);
    switch (expr.op) {
      case Op::kConst:
        return {expr.value, magnitude(expr.value)};
      case Op::kLength:
        return {values_.length_, kLargestCount};
      case Op::kVar:
      case Op::kWord: {
        // No cell is given more than kLargestValue without an alarm.
        const __int128 reach = std::max(magnitude(expr.range.low), magnitude(expr.range.high));
        return {read_(expr, a.term),
                expr.range.sequence != kNone ? kLargestCount : std::min<__int128>(reach, kLargestValue)};
      }
      case Op::kIndex:
        check(when && values_.misfits(a.term, {0, expr.value - 1}), expr);
        return a;
      case Op::kFit:
        check(when && values_.misfits(a.term, expr.range), expr);
        return a;
      case Op::kNear:
        command_.alarm(when && values_.misfits(a.term, {-kLargestCount, kLargestCount}),
                       "a huge difference of counts" + values_.at(expr.where));
        return a;
      case Op::kWrap:
        return {mod(a.term, expr.value), expr.value};
      case Op::kNeg:
        return {-1 * a.term, a.reach};
      case Op::kBitNot:
        return {-1 * a.term - 1, a.reach + 1};
      case Op::kNot:
        return flag(!truth_of(a.term));
      case Op::kAnd:
        return flag(truth_of(a.term) && truth_of(of(expr.b, when && truth_of(a.term)).term));
      case Op::kOr:
        return flag(truth_of(a.term) || truth_of(of(expr.b, when && !truth_of(a.term)).term));
      case Op::kCond: {
        const Value b = of(expr.b, when && truth_of(a.term));
        const Value c = of(expr.c, when && !truth_of(a.term));
        return {ite(truth_of(a.term), b.term, c.term), std::max(b.reach, c.reach)};
      }
      case Op::kAdd:
      case Op::kSub:
      case Op::kMin:
      case Op::kMax:
      case Op::kEq:
      case Op::kNe:
      case Op::kLt:
      case Op::kLe:
      case Op::kGt:
      case Op::kGe:
        return linear(expr.op, a, of(expr.b, when));
      case Op::kMul:
      case Op::kDiv:
      case Op::kMod:
      case Op::kShl:
      case Op::kShr:
      case Op::kBitAnd:
      case Op::kBitOr:
      case Op::kBitXor:
        return by_constant(id, a, of(expr.b, when), when);
      case Op::kPack:
      case Op::kCountOf:
      case Op::kTagOf:
        break;  // The fragment has no such records.
    }
    die("an expression has no operator");
  }

  static Value linear(Op op, const Value& a, const Value& b) {
    // clang-format off
    switch (op) {
      case Op::kAdd: return {a.term + b.term, a.reach + b.reach};
      case Op::kSub: return {a.term - b.term, a.reach + b.reach};
      case Op::kMin: return {min(a.term, b.term), std::max(a.reach, b.reach)};
      case Op::kMax: return {max(a.term, b.term), std::max(a.reach, b.reach)};
      case Op::kEq: return flag(equal(a.term, b.term));
      case Op::kNe: return flag(differ(a.term, b.term));
      case Op::kLt: return flag(a.term < b.term);
      case Op::kLe: return flag(a.term <= b.term);
      case Op::kGt: return flag(a.term > b.term);
      case Op::kGe: return flag(a.term >= b.term);
      default: die("that operator is not linear");
    }
    // clang-format on
  }

  // These are linear only if an operand is a constant.
  Value by_constant(ExprId id, Value a, Value b, Formula when) {
    const Expr& expr = values_.program_.exprs[id];
    if (a.term.constant() && b.term.constant()) {
      const std::optional<int64_t> result = apply(expr.op, *a.term.constant(), *b.term.constant());
      check(when && !result.has_value(), expr);
      return {result.value_or(0), magnitude(result.value_or(0))};
    }
    const bool is_of_bits = expr.op == Op::kBitAnd || expr.op == Op::kBitOr || expr.op == Op::kBitXor;
    if ((expr.op == Op::kMul || is_of_bits) && a.term.constant()) std::swap(a, b);
    const std::optional<int64_t> by = b.term.constant();
    const bool shifts = by && *by >= 0 && *by < 61;
    if (expr.op == Op::kMul && by) return {*by * a.term, a.reach * magnitude(*by)};
    if (expr.op == Op::kDiv && by > 0) return {div(a.term, *by), a.reach};
    if (expr.op == Op::kMod && by > 0) return {mod(a.term, *by), *by};
    if (expr.op == Op::kShl && shifts) return {(int64_t{1} << *by) * a.term, a.reach << *by};
    if (expr.op == Op::kShr && shifts) return {div(a.term, int64_t{1} << *by), a.reach};
    if (is_of_bits && by && magnitude(*by) < kLargestValue) {
      const Term common = masked(a.term, *by);
      const __int128 reach = 2 * (a.reach + magnitude(*by));
      if (expr.op == Op::kBitAnd) return {common, *by >= 0 ? *by : reach};
      return {a.term + *by - (expr.op == Op::kBitOr ? 1 : 2) * common, reach};
    }
    const auto is_flag = [](const Value& value) { return value.term->low >= 0 && value.term->high <= 1; };
    if (is_flag(a) && is_flag(b)) {
      if (expr.op == Op::kBitAnd || expr.op == Op::kMul) return flag(truth_of(a.term) && truth_of(b.term));
      if (expr.op == Op::kBitOr) return flag(truth_of(a.term) || truth_of(b.term));
      if (expr.op == Op::kBitXor) return flag(differ(a.term, b.term));
    }
    throw NotLinear{id, "arithmetic that is not linear" + values_.at(expr.where)};
  }

  void check(Formula fails, const Expr& expr) {
    if (!fails.is(false)) command_.alarm(fails, "a value out of range" + values_.at(expr.where));
  }

  const Values& values_;
  const Reader& read_;
  Command& command_;
};

Values::Values(const Program& program) : program_(program) {
  if (has_any_length(program)) {
    length_ = bounded_symbol(length_name(program), least_length(program));
  }
  for (const Array& array : program.arrays) {
    if (array.type.low < -kLargestValue || array.type.high > kLargestValue)
      refuse("words of 62 bits or more");
    if (array.type.wraps) moduli_.insert(array.type.high + 1);
  }
  for (const Thread& thread : program.threads) {
    for (const Instruction& at : thread.code) {
      if (at.code == Code::kAssign || at.code == Code::kStore) moduli_.insert(reduces_by(program, at.value));
      for (const ExprId value : at.post.values) moduli_.insert(reduces_by(program, value));
    }
  }
  // What counts up to the length is no cursor, even if it is unpacked by such a remainder.
  for (const Stream& stream : program.streams) {
    if (stream.messages > kLeastUnwrapped) counts_.insert(stream.messages + 1);
  }
}

Term Values::high(const Type& type) const {
  return type.sequence == kNone ? type.high : length_ + type.excess;
}

Formula Values::misfits(Term value, const Type& type) const { return value < type.low || value > high(type); }

Term Values::messages(const Stream& stream) const {
  return stream.sequence == kNone ? stream.messages : length_ + stream.excess;
}

bool Values::has_at_most(const Type& type, int64_t values) {
  return type.sequence == kNone && __int128{type.high} - type.low < values;
}

int64_t Values::modulus(const Type& type) const {
  const bool is_cyclic = type.sequence == kNone && type.low == 0 && type.high < kLargestValue &&
                         type.high + 1 >= kLeastUnwrapped && moduli_.contains(type.high + 1) &&
                         (type.wraps || !counts_.contains(type.high + 1));
  return is_cyclic ? type.high + 1 : 0;
}

std::string Values::at(Location where) const { return " at " + file_and_line(program_.variant, where); }

Term Values::term_of(ExprId id, const Reader& read, Command& command) const {
  return Evaluation(*this, read, command).of(id, true).term;
}

}  // namespace ringcheck::induction

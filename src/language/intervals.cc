#include "language/intervals.h"

#include <algorithm>
#include <bit>

#include "base/error.h"
#include "language/evaluate.h"
#include "language/limits.h"
#include "language/sequences.h"

namespace ringcheck::language {
namespace {

using Wide = __int128;

constexpr Type kShifts{0, 63};

Type narrowed(Wide low, Wide high) {
  return low < INT64_MIN || high > INT64_MAX ? kEverything
                                             : Type{static_cast<int64_t>(low), static_cast<int64_t>(high)};
}

// For an operation that is monotone in each operand while the other is fixed.
template <typename Operation>
Type corners(const Type& a, const Type& b, Operation operation) {
  const auto [low, high] = std::minmax<Wide>({operation(a.low, b.low), operation(a.low, b.high),
                                              operation(a.high, b.low), operation(a.high, b.high)});
  return narrowed(low, high);
}

Type truth(bool may_be_false, bool may_be_true) { return {may_be_false ? 0 : 1, may_be_true ? 1 : 0}; }

// Joins the results for the negative and for the positive divisors.
template <typename Operation>
Type by_sign_of_divisor(const Type& b, Operation operation) {
  const Type negative{b.low, std::min<int64_t>(b.high, -1)};
  const Type positive{std::max<int64_t>(b.low, 1), b.high};
  if (b.low < 0 && b.high > 0) {
    return join(operation(negative), operation(positive));
  }
  return b.low < 0 ? operation(negative) : b.high > 0 ? operation(positive) : Type{};
}

Type quotient(const Type& a, const Type& b) {
  return corners(a, b,
                 [](int64_t x, int64_t y) { return y == -1 ? -Wide{x} : Wide{*apply(Op::kDiv, x, y)}; });
}

Type remainder(const Type& a, const Type& b) {
  if (b.low == b.high && b.low != -1 && apply(Op::kDiv, a.low, b.low) == apply(Op::kDiv, a.high, b.low)) {
    return {*apply(Op::kMod, a.low, b.low), *apply(Op::kMod, a.high, b.low)};
  }
  if (b.low > 0) {
    return {0, a.low >= 0 ? std::min(a.high, b.high - 1) : b.high - 1};
  }
  return {b.low + 1, 0};
}

// The least 2^n - 1 for which -2^n..2^n - 1 holds both ranges. Bitwise operations stay within that.
int64_t mask_of(const Type& a, const Type& b) {
  const int64_t most = std::max({a.high, b.high, ~a.low, ~b.low});
  return static_cast<int64_t>((uint64_t{1} << std::bit_width(static_cast<uint64_t>(most))) - 1);
}

Type bitwise(Op op, const Type& a, const Type& b) {
  const int64_t mask = mask_of(a, b);
  if (op == Op::kBitAnd && (a.low >= 0 || b.low >= 0)) {
    return {0, std::min(a.low >= 0 ? a.high : INT64_MAX, b.low >= 0 ? b.high : INT64_MAX)};
  }
  if (a.low >= 0 && b.low >= 0) {
    return {op == Op::kBitOr ? std::max(a.low, b.low) : 0,
            static_cast<int64_t>(std::min<Wide>(mask, Wide{a.high} + b.high))};
  }
  return {~mask, mask};
}

}  // namespace

Type join(const Type& a, const Type& b) { return {std::min(a.low, b.low), std::max(a.high, b.high)}; }

Type clamp(const Type& range, const Type& bounds) {
  return {std::clamp(range.low, bounds.low, bounds.high), std::clamp(range.high, bounds.low, bounds.high)};
}

bool may_be_undefined(Op op, const Type& b) {
  return ((op == Op::kDiv || op == Op::kMod) && may_be_zero(b)) ||
         ((op == Op::kShl || op == Op::kShr) && !contains(kShifts, b));
}

Type range_of(Op op, const Type& a, const Type& b, const Type& c) {
  if (op != Op::kCond && a.low == a.high && b.low == b.high) {
    const int64_t value = apply(op, a.low, b.low).value_or(0);
    return {value, value};
  }
  const bool overlap = a.low <= b.high && b.low <= a.high;
  // clang-format off
  switch (op) {
    case Op::kNeg: return narrowed(-Wide{a.high}, -Wide{a.low});
    case Op::kNot: return truth(may_be_nonzero(a), may_be_zero(a));
    case Op::kBitNot: return {~a.high, ~a.low};
    case Op::kAdd: return narrowed(Wide{a.low} + b.low, Wide{a.high} + b.high);
    case Op::kSub: return narrowed(Wide{a.low} - b.high, Wide{a.high} - b.low);
    case Op::kMul: return corners(a, b, [](Wide x, Wide y) { return x * y; });
    case Op::kDiv: return by_sign_of_divisor(b, [&](const Type& part) { return quotient(a, part); });
    case Op::kMod: return by_sign_of_divisor(b, [&](const Type& part) { return remainder(a, part); });
    case Op::kShl: return corners(a, clamp(b, kShifts), [](Wide x, int64_t y) { return x * (Wide{1} << y); });
    case Op::kShr: return corners(a, clamp(b, kShifts), [](Wide x, int64_t y) { return x >> y; });
    case Op::kBitAnd: case Op::kBitOr: case Op::kBitXor: return bitwise(op, a, b);
    case Op::kMin: return {std::min(a.low, b.low), std::min(a.high, b.high)};
    case Op::kMax: return {std::max(a.low, b.low), std::max(a.high, b.high)};
    case Op::kEq: return truth(true, overlap);
    case Op::kNe: return truth(overlap, true);
    case Op::kLt: return truth(a.high >= b.low, a.low < b.high);
    case Op::kLe: return truth(a.high > b.low, a.low <= b.high);
    case Op::kGt: return truth(a.low <= b.high, a.high > b.low);
    case Op::kGe: return truth(a.low < b.high, a.high >= b.low);
    case Op::kAnd: return truth(may_be_zero(a) || may_be_zero(b), may_be_nonzero(a) && may_be_nonzero(b));
    case Op::kOr: return truth(may_be_zero(a) && may_be_zero(b), may_be_nonzero(a) || may_be_nonzero(b));
    case Op::kCond: return join(may_be_nonzero(a) ? b : c, may_be_zero(a) ? c : b);
    default: die("range_of() needs an operator");
  }
  // clang-format on
}

Type range_of(const Expr& expr, const Type& a, const Type& b, const Type& c) {
  switch (expr.op) {
    case Op::kConst:
      return {expr.value, expr.value};
    case Op::kLength:
      return {1, limits::kLongestLength};
    case Op::kPack:
      return {0, limits::kLongestLength};
    case Op::kCountOf:
    case Op::kTagOf:
      return {0, a.low == 0 && a.high == 0 ? 0
                 : expr.op == Op::kTagOf   ? kMostTags - 1
                                           : limits::kLongestLength};
    case Op::kIndex:
      return clamp(a, {0, expr.value - 1});
    case Op::kFit:
      return clamp(a, expr.range);
    case Op::kWrap:
      return remainder(a, {expr.value, expr.value});
    default:
      return range_of(expr.op, a, b, c);
  }
}

}  // namespace ringcheck::language

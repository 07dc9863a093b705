// Interval arithmetic. A Type stands for the interval low..high here. Every result holds all that the
// operation can give on operands within the given intervals; where 64 bits may wrap, that is everything.
#pragma once

#include "language/program.h"

namespace ringcheck::language {

inline constexpr Type kEverything{INT64_MIN, INT64_MAX};

constexpr bool contains(const Type& outer, const Type& inner) {
  return outer.low <= inner.low && inner.high <= outer.high;
}
constexpr bool may_be_zero(const Type& range) { return range.low <= 0 && range.high >= 0; }
constexpr bool may_be_nonzero(const Type& range) { return range.low != 0 || range.high != 0; }

Type join(const Type& a, const Type& b);

// The part of `range` within `bounds`. If they are disjoint, one value of `bounds`.
Type clamp(const Type& range, const Type& bounds);

// `op` is one of kNeg to kCond. Operands that it does not have are ignored.
Type range_of(Op op, const Type& a, const Type& b, const Type& c);

// Likewise for any expression but a kVar or a kWord.
Type range_of(const Expr& expr, const Type& a, const Type& b, const Type& c);

// Whether `op` can divide by zero or shift too far, given its second operand.
bool may_be_undefined(Op op, const Type& b);

}  // namespace ringcheck::language

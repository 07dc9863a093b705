#include "language/length/linear.h"

#include <algorithm>

#include "language/evaluate.h"
#include "language/sequences.h"
#include "language/syntax/diagnostics.h"

namespace ringcheck::language {
namespace {

// Within these, no constant overflows at a length that a search can be given.
constexpr int64_t kMostOffset = int64_t{1} << 60;
constexpr int64_t kMostLengths = int64_t{1} << 30;
constexpr int64_t kMostShorterLengths = 256;

}  // namespace

Linear LengthFolds::checked(__int128 offset, __int128 lengths, Location where) const {
  if (std::max(offset, -offset) > kMostOffset || std::max(lengths, -lengths) > kMostLengths) {
    refuse(where, "{} cannot be 'any', because this constant could overflow", name);
  }
  return {static_cast<int64_t>(offset), static_cast<int64_t>(lengths)};
}

bool LengthFolds::is_at_most(Linear a, Linear b, Location where) {
  const Linear room = apply(Op::kSub, b, a, where);
  if (room.lengths == 0) {
    return room.offset >= 0;
  }
  const int64_t from = room.lengths > 0 ? -*ringcheck::apply(Op::kDiv, room.offset, room.lengths)
                                        : *ringcheck::apply(Op::kDiv, room.offset, -room.lengths) + 1;
  if (from > kMostShorterLengths) {
    refuse(where, "{0} cannot be 'any', because this changes at {0}={1}, past the limit of {2}", name, from,
           kMostShorterLengths);
  }
  least_ = std::max(least_, from);
  ++tests_;
  return room.lengths > 0;
}

bool LengthFolds::is_true(Linear value, Location where) {
  if (value.lengths == 0) {
    return value.offset != 0;
  }
  return value.lengths > 0 ? is_at_most({1}, value, where) : is_at_most(value, {-1}, where);
}

Linear LengthFolds::apply(Op op, Linear a, Linear b, Location where) {
  using Wide = __int128;
  const auto flag = [](bool holds) { return Linear{holds ? 1 : 0}; };
  switch (op) {
    case Op::kNeg:
      return apply(Op::kSub, {}, a, where);
    case Op::kAdd:
      return checked(Wide{a.offset} + b.offset, Wide{a.lengths} + b.lengths, where);
    case Op::kSub:
      return checked(Wide{a.offset} - b.offset, Wide{a.lengths} - b.lengths, where);
    case Op::kMul:
      if (a.lengths != 0 && b.lengths != 0) {
        break;
      }
      return checked(Wide{a.offset} * b.offset, Wide{a.lengths} * b.offset + Wide{a.offset} * b.lengths,
                     where);
    case Op::kMin:
    case Op::kMax:
      // Asked this way round, a tie counts for the long lengths.
      if (a.lengths > b.lengths) {
        std::swap(a, b);
      }
      return is_at_most(a, b, where) == (op == Op::kMin) ? a : b;
    case Op::kLe:
    case Op::kGt:
      return flag(is_at_most(a, b, where) == (op == Op::kLe));
    case Op::kGe:
    case Op::kLt:
      return flag(is_at_most(b, a, where) == (op == Op::kGe));
    case Op::kEq:
    case Op::kNe:
      return flag(is_true(apply(Op::kSub, a, b, where), where) == (op == Op::kNe));
    case Op::kNot:
      return flag(!is_true(a, where));
    case Op::kAnd:
      return flag(is_true(a, where) && is_true(b, where));
    case Op::kOr:
      return flag(is_true(a, where) || is_true(b, where));
    default:
      break;
  }
  refuse(where, "{0} cannot be 'any', because this constant is not a multiple of {0} plus a number", name);
}

// Of several multiples it keeps one. That type is narrower, so a variant that is safe with it has the same
// runs with the declared one.
Type LengthFolds::range_to(int64_t low, Linear high, Location where) {
  if (high.lengths < 0) {
    refuse(where, "{0} cannot be 'any', because this shrinks as {0} grows", name);
  }
  if (std::max(-high.offset, high.offset) > kMostPlain / 2 || low < -kMostPlain / 2) {
    refuse(where, "{} cannot be 'any', because a bound here is more than {} away from it or from 0", name,
           kMostPlain / 2);
  }
  is_at_most({low}, {high.offset, 1}, where);
  return type_to_length(low, high.offset);
}

Type type_to_length(int64_t low, int64_t excess) {
  return {.low = low,
          .high = std::max(low, limits::kLongestLength + excess),
          .sequence = 0,
          .excess = static_cast<int32_t>(excess)};
}

std::optional<int64_t> excess_of(const Program& program, ExprId id) {
  const Expr& expr = program.exprs[id];
  if (expr.op == Op::kLength) {
    return 0;
  }
  if ((expr.op != Op::kAdd && expr.op != Op::kSub) || program.exprs[expr.b].op != Op::kConst) {
    return std::nullopt;
  }
  const int64_t term = program.exprs[expr.b].value;
  const std::optional<int64_t> excess = excess_of(program, expr.a);
  if (!excess || term < -kMostPlain || term > kMostPlain) {
    return std::nullopt;
  }
  return *excess + (expr.op == Op::kAdd ? term : -term);
}

}  // namespace ringcheck::language

#include "language/length/shapes.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <utility>

#include "language/intervals.h"
#include "language/length/length.h"
#include "language/sequences.h"
#include "language/syntax/diagnostics.h"
#include "language/traverse.h"

namespace ringcheck::language {
namespace {

constexpr Type kNearValues{-kMostPlain / 2, kMostPlain / 2};
constexpr size_t kMostRepeatedParts = 256;

Shape negated(Shape shape) {
  std::swap(shape.added, shape.subtracted);
  std::swap(shape.adds_length, shape.subtracts_length);
  shape.terms = range_of(Op::kNeg, shape.terms, {}, {});
  return shape;
}

bool is_difference(const Shape& shape) { return shape.added == 1 && shape.subtracted == 1; }

}  // namespace

Shapes::Shapes(Program& program, SequenceCells& cells)
    : program_(program), cells_(cells), old_(std::exchange(program.exprs, {})) {}

void Shapes::refuse(Location where, std::string_view why) const {
  language::refuse(where, "{} cannot be 'any', because {}", length_name(program_), why);
}

Shape Shapes::emit(Expr expr, Shape shape) {
  if (!shape.is_wide()) {
    shape.terms = expr.range;
    shape.kind = kind_of_plain(expr.range);
  }
  check_terms(shape, expr.where);
  shape.id = program_.exprs.size();
  cell_of_.push_back(shape.divisor == 0 ? shape.cell : kNone);
  program_.exprs.push_back(std::move(expr));
  return shape;
}

Shape Shapes::constant(int64_t value, Location where) {
  return emit({.value = value, .range = {value, value}, .where = where});
}

void Shapes::equate(Kind one, Kind other, Location where) {
  if (!cells_.equate(one, other)) {
    refuse(where, "a record with a count meets a number or another record here; use its fields");
  }
}

Shape Shapes::number(const Shape& shape) {
  if (shape.id != kNone) equate(shape.kind, kNumbers, where_is(shape));
  return shape;
}

void Shapes::check_terms(const Shape& shape, Location where) const {
  const int64_t room = kMostPlain - shape.nears * kNearValues.high;
  if (shape.is_wide() && (room < 0 || !contains({-room, room}, shape.terms))) {
    refuse(where,
           fmt::format("a count meets a number here that can be more than {} away from 0", kMostPlain));
  }
}

// Notes that the shape is compared with a number in `from`.
void Shapes::tell_apart(const Shape& shape, const Type& from, Location where) {
  if (shape.is_wide()) {
    Shape gap = shape;
    gap.terms = range_of(Op::kSub, shape.terms, from, {});
    check_terms(gap, where);
    demands_.push_back({.cell = shape.cell, .reach = std::max(-gap.terms.low, gap.terms.high)});
  }
}

void Shapes::reduce(const Shape& shape, int64_t modulus, Location where) {
  if (shape.is_open()) {
    refuse(where, "this takes a remainder of it, and a proof does not keep track of that");
  }
  const int64_t period = std::min(modulus, kMostPeriod + 1) * std::max<int64_t>(shape.divisor, 1);
  demands_.push_back({.cell = shape.cell, .period = period, .where = where});
}

// The value as a plain number. If that is not sure to be small, the search gives up where it is not.
Shape Shapes::near(const Shape& shape) {
  if (!shape.is_wide()) {
    return shape;
  }
  const Type values = values_of(program_, number(shape).id);
  if (shape.is_open() && !is_small(values)) {
    refuse(where_is(shape), "this grows with it, and a small number is needed here");
  }
  if (!is_difference(shape) && !is_small(values)) {
    refuse(where_is(shape), "this puts a count where only small numbers fit; end that type at it");
  }
  const bool overlaps = values.low <= kNearValues.high && values.high >= kNearValues.low;
  const Expr& operand = program_.exprs[shape.id];
  Shape result = emit({.op = Op::kNear,
                       .a = shape.id,
                       .range = overlaps ? clamp(values, kNearValues) : kNearValues,
                       .may_fail = operand.may_fail,
                       .where = operand.where});
  if (!is_small(values)) {
    result.terms = {};
    result.nears = 1;
  }
  tell_apart(shape, {}, where_is(shape));
  return result;
}

Shape Shapes::truth(const Shape& shape) {
  if (!shape.is_wide()) {
    return shape;
  }
  const Location where = where_is(shape);
  tell_apart(shape, {}, where);
  const ExprId zero = constant(0, where).id;
  return emit({.op = Op::kNe,
               .a = shape.id,
               .b = zero,
               .range = {0, 1},
               .may_fail = program_.exprs[shape.id].may_fail,
               .where = where});
}

// As a cell can hold it.
Shape Shapes::sequence(const Shape& shape) {
  if (shape.subtracted > 0 && shape.is_open()) {
    refuse(where_is(shape), "this keeps a distance to the end; count up from 0 instead");
  }
  if (shape.subtracted > shape.added) {
    refuse(where_is(shape), "this keeps the negative of a count");
  }
  return shape.subtracted > 0 ? near(shape) : shape;
}

// What `a op b` is made of, for kAdd or kSub. An operand that is a difference becomes plain if it has to.
Shape Shapes::sum(Op op, Shape& a, Shape& b, Location where) {
  for (Shape* const spare : {&b, &a, static_cast<Shape*>(nullptr)}) {
    const Shape term = op == Op::kSub ? negated(b) : b;
    if (a.added + term.added <= 1 && a.subtracted + term.subtracted <= 1) {
      return {.cell = cells_.join(a.cell, b.cell),
              .added = a.added + term.added,
              .subtracted = a.subtracted + term.subtracted,
              .adds_length = a.adds_length || term.adds_length,
              .subtracts_length = a.subtracts_length || term.subtracts_length,
              .terms = range_of(Op::kAdd, a.terms, term.terms, {}),
              .nears = a.nears + term.nears};
    }
    if (spare != nullptr && is_difference(*spare) && !spare->is_open()) {
      *spare = near(*spare);
    }
  }
  refuse(where, "this adds up two counts, and a proof keeps track only of their differences");
}

Shape Shapes::either(const Shape& a, const Shape& b) {
  return {.cell = cells_.join(a.cell, b.cell),
          .added = std::max(a.added, b.added),
          .subtracted = std::max(a.subtracted, b.subtracted),
          .adds_length = a.adds_length || b.adds_length,
          .subtracts_length = a.subtracts_length || b.subtracts_length,
          .terms = join(a.terms, b.terms),
          .nears = std::max(a.nears, b.nears)};
}

Shape Shapes::check_range(Expr expr) {
  if (expr.op == Op::kFit && is_counted_record(expr.range)) {
    const Shape record = value_or_record(expr.a);
    equate(record.kind, kind_of_record(expr.range.notation), expr.where);
    return record;
  }
  if (expr.op == Op::kIndex || expr.range.sequence == kNone) {
    Shape a = value(expr.a);
    if (expr.op == Op::kFit && a.is_wide() && expr.range.high > kMostPlain) {
      if (!is_difference(a)) {
        refuse(expr.where, fmt::format("{} holds no count past {}; end its type at {}", expr.subject,
                                       expr.range.high, length_name(program_)));
      }
      a = near(a);
    }
    tell_apart(a, expr.op == Op::kIndex ? Type{0, expr.value - 1} : expr.range, expr.where);
    expr.a = a.id;
    return emit(std::move(expr));
  }
  Shape a = sequence(value(expr.a));
  expr.a = a.id;
  a.cell = a.is_wide() ? a.cell : cells_.add();
  a.added = 1;
  a.kind = kNumbers;
  Shape to_end = a;
  to_end.terms = join(range_of(Op::kSub, a.terms, {expr.range.excess, expr.range.excess}, {}),
                      range_of(Op::kSub, a.terms, {expr.range.low, expr.range.low}, {}));
  check_terms(to_end, expr.where);
  return emit(std::move(expr), a);
}

Shape Shapes::arithmetic(Expr expr) {
  Shape a = shape_of(expr.a);
  Shape b = shape_of(expr.b);
  Shape result;
  if ((a.divisor != 0 && !b.is_wide()) || (b.divisor != 0 && !a.is_wide())) {
    result = a.divisor != 0 ? a : b;
    expr.range = range_of(expr.op, program_.exprs[a.id].range, program_.exprs[b.id].range, {});
  } else {
    a = value(expr.a);
    b = value(expr.b);
    result = sum(expr.op, a, b, expr.where);
  }
  expr.a = a.id;
  expr.b = b.id;
  return emit(std::move(expr), result);
}

Shape Shapes::comparison(Expr expr) {
  Shape a = value_or_record(expr.a);
  Shape b = value_or_record(expr.b);
  if (expr.op == Op::kEq || expr.op == Op::kNe) {
    equate(a.kind, b.kind, expr.where);
  } else {
    number(a);
    number(b);
  }
  tell_apart(sum(Op::kSub, a, b, expr.where), {}, expr.where);
  expr.a = a.id;
  expr.b = b.id;
  Shape result;
  if (expr.op == Op::kMin) {
    result = either(a, b);
    result.adds_length = a.adds_length && b.adds_length;
  } else if (expr.op == Op::kMax) {
    result = either(a, b);
    result.subtracts_length = a.subtracts_length && b.subtracts_length;
  }
  return emit(std::move(expr), result);
}

// kMod, kWrap, kBitAnd, kDiv or kShr.
Shape Shapes::reduction(Expr expr) {
  if (expr.op == Op::kBitAnd && old_[expr.a].op == Op::kConst && shape_of(expr.b).is_wide()) {
    std::swap(expr.a, expr.b);
  }
  Shape a = number(shape_of(expr.a));
  if (a.is_wide() && expr.op == Op::kMod && old_[expr.b].op == Op::kCond) {
    // A choice of moduli becomes a choice of remainders. Each repeats the operand, so nested ones multiply.
    size_t parts = 0;
    for_each_part(program_, a.id, [&](const Expr&) { ++parts; });
    if (parts > kMostRepeatedParts) {
      refuse(expr.where, "this is too long for a choice of moduli; keep a part of it in a variable");
    }
    Expr choice = old_[expr.b];
    for (ExprId* arm : {&choice.b, &choice.c}) {
      Expr remainder = expr;
      remainder.b = std::exchange(*arm, old_.size());
      old_.push_back(std::move(remainder));
    }
    choice.range = expr.range;
    choice.may_fail = expr.may_fail;
    return rewrite(std::move(choice));
  }
  const bool by_constant = expr.op == Op::kWrap || old_[expr.b].op == Op::kConst;
  const int64_t by = expr.op == Op::kWrap ? expr.value : old_[expr.b].value;
  if (a.is_wide() && (!by_constant || by <= 0)) {
    refuse(expr.where, "a count can only be divided or masked by a positive constant");
  }
  expr.a = a.id;
  expr.b = plain(expr.b);
  if (!a.is_wide()) {
    return emit(std::move(expr));
  }
  const int64_t capped = std::min(by, 2 * kMostPeriod);
  if (expr.op != Op::kDiv && expr.op != Op::kShr) {
    reduce(a, expr.op == Op::kBitAnd ? std::bit_ceil<uint64_t>(capped + 1) : capped, expr.where);
    return emit(std::move(expr));
  }
  const int64_t divisor = expr.op == Op::kDiv ? capped : int64_t{1} << std::min(by, kLevelBits);
  a.divisor = std::min(std::max<int64_t>(a.divisor, 1) * divisor, 2 * kMostPeriod);
  expr.range = range_of(expr.op, join(program_.exprs[a.id].range, {-kWidest, kWidest}), {by, by}, {});
  return emit(std::move(expr), a);
}

// kPack, kCountOf or kTagOf.
Shape Shapes::packing(Expr expr) {
  const Kind record = kind_of_record(expr.value);
  Shape a = expr.op == Op::kPack ? sequence(value(expr.a)) : value_or_record(expr.a);
  expr.a = a.id;
  if (expr.op != Op::kPack) {
    equate(a.kind, record, expr.where);
    a.kind = kNumbers;
    const bool is_wide = expr.op == Op::kCountOf && a.is_wide();
    return emit(std::move(expr), is_wide ? a : Shape());
  }
  expr.b = plain(expr.b);
  a.cell = a.is_wide() ? a.cell : cells_.add();
  a.added = 1;
  a.kind = record;
  return emit(std::move(expr), a);
}

Shape Shapes::rewrite(Expr expr) {
  switch (expr.op) {
    case Op::kConst:
      return emit(std::move(expr));
    case Op::kLength:
      return emit(std::move(expr), {.cell = cells_.add(), .added = 1, .adds_length = true});
    case Op::kVar:
    case Op::kWord: {
      const Cell cell = expr.op == Op::kVar ? cells_.variable(thread_, expr.value) : cells_.array(expr.value);
      expr.a = plain(expr.a);
      return emit(std::move(expr), {.cell = cell, .added = cell == kNone ? 0 : 1, .kind = cell});
    }
    case Op::kIndex:
    case Op::kFit:
      return check_range(std::move(expr));
    case Op::kPack:
    case Op::kCountOf:
    case Op::kTagOf:
      return packing(std::move(expr));
    case Op::kNeg: {
      const Shape a = value(expr.a);
      expr.a = a.id;
      return emit(std::move(expr), negated(a));
    }
    case Op::kAdd:
    case Op::kSub:
      return arithmetic(std::move(expr));
    case Op::kMin:
    case Op::kMax:
    case Op::kEq:
    case Op::kNe:
    case Op::kLt:
    case Op::kLe:
    case Op::kGt:
    case Op::kGe:
      return comparison(std::move(expr));
    case Op::kWrap:
    case Op::kMod:
    case Op::kBitAnd:
    case Op::kDiv:
    case Op::kShr:
      return reduction(std::move(expr));
    case Op::kNot:
    case Op::kAnd:
    case Op::kOr:
      expr.a = truth(expr.a);
      expr.b = truth(expr.b);
      return emit(std::move(expr));
    case Op::kCond: {
      expr.a = truth(expr.a);
      const Shape b = value_or_record(expr.b);
      const Shape c = value_or_record(expr.c);
      equate(b.kind, c.kind, expr.where);
      expr.b = b.id;
      expr.c = c.id;
      Shape result = either(b, c);
      result.kind = std::min(b.kind, c.kind);
      return emit(std::move(expr), result);
    }
    case Op::kMul:
      for (const auto& [one, other] : {std::pair(expr.a, expr.b), std::pair(expr.b, expr.a)}) {
        if (old_[one].op == Op::kConst && old_[one].value == 1) {
          return shape_of(other);
        }
      }
      [[fallthrough]];
    case Op::kBitNot:
    case Op::kShl:
    case Op::kBitOr:
    case Op::kBitXor:
      for (ExprId* operand : {&expr.a, &expr.b}) {
        const Shape shape = value(*operand);
        if (shape.is_wide()) {
          refuse(
              expr.where,
              fmt::format("this multiplies a count or works on its bits; a count can be compared, moved by a "
                          "small number, reduced by '%', or kept beside a tag in a record: declare 'struct "
                          "Tail {{ era: 0..1; sent: 0..{}; }}', and write 'Tail(era = e, sent = n)'",
                          length_name(program_)));
        }
        *operand = shape.id;
      }
      return emit(std::move(expr));
    default:
      refuse(expr.where, "a proof has no rule for this operation");
  }
}

Shape Shapes::shape_of(ExprId id) {
  if (id == kNone) {
    return {};
  }
  if (const auto found = shapes_.find(id); found != shapes_.end()) {
    return found->second;
  }
  const Shape shape = rewrite(old_[id]);
  const bool stays_small = shape.is_wide() && shape.divisor == 0 && is_small(values_of(program_, shape.id));
  return shapes_[id] = stays_small ? near(shape) : shape;
}

Shape Shapes::value_or_record(ExprId id) {
  const Shape shape = shape_of(id);
  if (shape.divisor != 0) {
    refuse(where_is(shape), "this divides a count, and no '%' reduces the result at once");
  }
  return shape;
}

ExprId Shapes::stored(ExprId id, Cell cell) {
  if (cell == kNone || id == kNone) {
    return plain(id);
  }
  Shape shape = sequence(value_or_record(id));
  equate(shape.kind, cell, where_is(shape));
  if (!shape.is_open()) {
    tell_apart(shape, {}, where_is(shape));
  }
  shape.cell = cells_.join(shape.cell, cell);
  check_terms(shape, where_is(shape));
  return shape.id;
}

ExprId Shapes::plain_among(ExprId id, Cell cell) {
  Shape shape = near(value(id));
  if (id != kNone) {
    equate(shape.kind, cell, where_is(shape));
    shape.cell = cell;
    check_terms(shape, where_is(shape));
  }
  return shape.id;
}

ExprId Shapes::fitted(ExprId id, const Type& type) {
  const Shape shape = type.wraps ? number(shape_of(id)) : value(id);
  if (type.wraps && shape.is_wide()) {
    reduce(shape, type.high + 1, where_is(shape));
  } else {
    tell_apart(shape, type, where_is(shape));
  }
  return shape.id;
}

ExprId Shapes::addend(ExprId id, Cell cell) {
  Shape shape = value(id);
  if (shape.is_wide() && !is_difference(shape)) {
    refuse(where_is(shape), "an atomic adds a count here, and not a small number");
  }
  equate(cell, kNumbers, where_is(shape));
  shape = near(shape);
  shape.cell = cell;
  tell_apart(shape, {}, where_is(shape));
  return shape.id;
}

void Shapes::finish() {
  for (const Demand& demand : demands_) {
    Sequence& sequence = program_.sequences[cells_.class_of(demand.cell)];
    sequence.reach = std::max(sequence.reach, demand.reach);
    sequence.period = std::lcm(sequence.period, demand.period);
    if (sequence.period > kMostPeriod) {
      refuse(demand.where, fmt::format("with this remainder, the counts repeat only after more than {} steps",
                                       kMostPeriod));
    }
  }
  const int64_t high = widest();
  for (ExprId id = 0; id < program_.exprs.size(); ++id) {
    Expr& expr = program_.exprs[id];
    expr.range.sequence = cells_.class_of(cell_of_[id]);
    if (expr.range.sequence != kNone) {
      expr.range.low = std::clamp(expr.range.low, -kWidest, kMostPlain);
      expr.range.high = high;
    }
  }
}

}  // namespace ringcheck::language

#include "compiler/code/wide_code.h"

#include <algorithm>

#include "base/error.h"
#include "compiler/layout/blanking.h"

namespace ringcheck::compiler {
namespace {

Value level_in(Value number) { return shift_signed(number + kLevel / 2, kLevelBits); }
Value spans_the_end(Value level) { return level > kTopLevel || level < -kTopLevel; }

}  // namespace

uint32_t sequence_among(const Program& program, std::initializer_list<ExprId> exprs) {
  for (const ExprId id : exprs) {
    if (id != kNone && program.exprs[id].range.sequence != kNone) {
      return program.exprs[id].range.sequence;
    }
  }
  return kNone;
}

void WideCode::doubt_if(Value condition, Doubt doubt) const {
  Emitter& code = codegen_.code;
  code.when(condition, [&] {
    code.reach(point_of(codegen_.program, sequence_, doubt));
    if (codegen_.writing == Codegen::Writing::kFinals) {
      code.leave(status_of(ViolationKind::kFinal));
    } else if (codegen_.writing == Codegen::Writing::kSteps) {
      code.leave_if(codegen_.layout.paths_are_cut.get(code), kNotEnabled);
    }
  });
}

// Across far gaps, a - b is `least` or anything further from 0 on the side of its level.
void WideCode::doubt_comparison(Op op, Value a, Value b) const {
  if (sequence_ == kNone) {
    return;
  }
  const Value level = level_in(a - b);
  const Value least = a - b - level * kLevel;
  const bool picks = op == Op::kMin || op == Op::kMax;
  const bool zero_is_like_above = picks || op == Op::kLt || op == Op::kGe;
  const bool zero_is_like_below = picks || op == Op::kGt || op == Op::kLe;
  const Value undecided = (level > 0 && least < (zero_is_like_above ? 0 : 1)) ||
                          (level < 0 && least > (zero_is_like_below ? 0 : -1));
  const Value tags_agree = codegen_.has_tags ? without_tag(a - b) == a - b : 1;
  codegen_.code.when(undecided && tags_agree, [&] {
    doubt_if(spans_the_end(level), Doubt::kEnd);
    doubt_if(!spans_the_end(level), Doubt::kGap);
  });
}

Value WideCode::compare(Op op, Value a, Value b) const {
  doubt_comparison(op, a, b);
  // clang-format off
  switch (op) {
    case Op::kEq: return a == b;
    case Op::kNe: return a != b;
    case Op::kLt: return a < b;
    case Op::kGt: return a > b;
    case Op::kGe: return a >= b;
    default: die("compare() lacks this operator");
  }
  // clang-format on
}

Value WideCode::residue(ExprId id, Value value) const {
  const Program& program = codegen_.program;
  if (program.exprs[id].range.sequence == kNone) {
    return value;
  }
  const int64_t period = program.sequences[sequence_].period;
  const Value level = level_in(value);
  doubt_if(spans_the_end(level), Doubt::kHopeless);
  return value - level * kLevel + (kLevel / period + 1) * period;
}

// A variable need not have a range check. With this bound, no sum or difference of two strays into another
// level.
Value WideCode::read(Value value) const {
  if (sequence_ != kNone) {
    doubt_if(((value + kMostPlain) & (kLevel - 1)) >= 3 * kMostPlain, Doubt::kHopeless);
    doubt_if((codegen_.has_tags ? without_tag(value) : value) < kLevel / 2 &&
                 codegen_.layout.turns[sequence_].get(codegen_.code),
             Doubt::kFixed);
  }
  return value;
}

Value WideCode::near(Value difference) const {
  if (sequence_ == kNone) {
    return difference;
  }
  const Value is_far = difference < -kMostPlain / 2 || difference > kMostPlain / 2;
  doubt_if(is_far, Doubt::kHopeless);
  return select(is_far, 0, difference);
}

std::pair<Value, Value> WideCode::operands(const Expr& expr, Value a, Value b) const {
  if (sequence_ == kNone || expr.op == Op::kAdd || expr.op == Op::kSub || expr.op == Op::kNeg) {
    return {a, b};
  }
  if (takes_residue(expr.op)) {
    return {residue(expr.a, a), residue(expr.b, b)};
  }
  if (expr.op < Op::kMin || expr.op > Op::kGe) {
    die("an operator has a wide operand that it cannot take");
  }
  doubt_comparison(expr.op, a, b);
  return {a, b};
}

void WideCode::doubt_blank(uint32_t array, Value value) const {
  if (sequence_ != kNone && find_blanking(codegen_.plan, codegen_.layout, array).applies()) {
    doubt_if(value == codegen_.program.arrays[array].type.low && codegen_.layout.blanks.get(codegen_.code),
             Doubt::kBlank);
  }
}

void for_wide_word(const Codegen& codegen, const AddressSpace& space, Value address,
                   const std::function<void(const WideCode&, uint32_t)>& body) {
  if (!codegen.program.sequences.empty()) {
    codegen.for_word(space, address, [&](uint32_t array, Value /*index*/) {
      body(WideCode(codegen, codegen.program.arrays[array].type.sequence), array);
    });
  }
}

void doubt_equality(const Codegen& codegen, const AddressSpace& space, Value address, Value a, Value b) {
  for_wide_word(codegen, space, address,
                [&](const WideCode& wide, uint32_t /*array*/) { wide.compare(Op::kEq, a, b); });
}

}  // namespace ringcheck::compiler

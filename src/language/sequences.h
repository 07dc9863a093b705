// What a Program whose length is `any` must be like. compiler/forms/form_model.cc argues the rules.
//
// Each expression is plain, or is *wide*: `range.sequence` is its class. A wide one is a plain number, plus
// at most one cell or length of that class, less at most one. Native code holds it as level * kLevel + r.
//
// An array, variable or stream that holds sequences has `sequence` and `excess` set. Its `low` is at least
// -kMostPlain, and its `high`, or its `messages`, is kWidest. A wide expression's range ends at kWidest, and
// starts no lower than -kWidest. A kFit to such a type has `sequence` and `excess` in its range, and stays
// unless it holds at every length. Inline data and what the fabric copies need no kFit.
//
// Nothing stores or posts a difference. Copies between words stay within a class. If one notice or id that an
// end posts is wide, each of the others is plain or of that class, and so are the operands of a
// `compare_swap`. What an atomic adds is plain.
//
// A wide operand is allowed only:
// - in kAdd, kSub, kNeg, kMin, kMax, an arm of kCond, and the bounds of an `any`;
// - in a comparison, kMin or kMax for which a - b would be wide or plain, and never as a bare truth value;
// - in kIndex, a kFit to a plain type, or inline data for one, where the bounds count as plain terms;
// - as `a` of kMod, kBitAnd, kWrap, kDiv and kShr by a constant, or as inline data for a `mod`. The result is
//   plain, and right only modulo the period, so a kDiv or kShr must be reduced in turn;
// - in kNear, whose range is -kMostPlain / 2..kMostPlain / 2.
//
// The plain terms of a wide expression, or of a comparison with one, add up to kMostPlain at most.
//
// A record may have one field that is a count. As a number it would be a multiple of that count, so it is
// kept as a pair: the count's digit, which is a wide value like any other, and the tag, which is plain.
// Native code holds it as digit + tag * kTagUnit, and a form shifts only the digit. Nothing can tell this
// from the number:
// - Only kPack makes such a record, from fields that fit, so it needs no range check. The number 0 is the
//   pair (0, 0), and is the only one that may stand for it.
// - It is only copied, picked by kCond, taken apart, or tested for equality with another of its kind, which
//   is equality of both parts. length/cells.h makes sure that no cell holds two kinds of thing.
// - Range analysis takes it for some number from 0 to 2^62, which it is at each length that the variant
//   accepts.
// In a program with such records, each wide range but a stream's ends past kWidest, with room for any tag.
#pragma once

#include <algorithm>

#include "language/program.h"

namespace ringcheck {

inline constexpr int64_t kLevelBits = 14;
inline constexpr int64_t kLevel = int64_t{1} << kLevelBits;
inline constexpr int64_t kWidest = 16 * kLevel - kLevel / 2;
inline constexpr int64_t kMostPlain = kLevel / 8;
inline constexpr int64_t kMostPeriod = kLevel / 16;
// The level of an open end. Any other is at most kTopLevel, so a difference shows whether it spans the end.
inline constexpr int64_t kOpenLevel = 15;
inline constexpr int64_t kTopLevel = 7;
inline constexpr int64_t kTagUnit = 64 * kLevel;  // No sum or difference of two wide values comes near it.
inline constexpr int64_t kMostTags = 1 << 24;

// For a number or for native code. It leaves a value that is no record as it is.
constexpr auto without_tag(auto value) { return ((value + kTagUnit / 2) & (kTagUnit - 1)) - kTagUnit / 2; }

inline bool is_counted_record(const Type& type) { return type.sequence != kNone && type.notation != kNone; }

// 0 unless it is a record with a count.
inline int64_t tags_of(const Notation& notation) {
  int64_t tags = 1;
  bool has_count = false;
  for (const auto& [name, type] : notation.fields) {
    has_count |= type.sequence != kNone;
    tags *= type.sequence != kNone ? 1 : type.high - type.low + 1;
  }
  return has_count ? tags : 0;
}

inline int64_t most_tags(const Program& program) {
  return program.notations.empty() ? 0 : tags_of(*std::ranges::max_element(program.notations, {}, tags_of));
}

// Why a step's outcome may differ among the states that a form stands for.
enum class Doubt : uint8_t {
  kGap,       // A comparison across a far gap.
  kEnd,       // Likewise, across the open end.
  kFixed,     // A variable holds a number that no turn of the form moves.
  kBlank,     // A word was read that forms take to be dead.
  kHopeless,  // No split of the form would decide it.
};
inline constexpr uint32_t kDoubts = 5;

// Points::count includes kDoubts points for each class, which come last.
inline uint32_t first_doubt(const Program& program) {
  return program.points.count - program.sequences.size() * kDoubts;
}
inline uint32_t point_of(const Program& program, uint32_t sequence, Doubt doubt) {
  return program.points.count - (sequence + 1) * kDoubts + static_cast<uint32_t>(doubt);
}

constexpr bool takes_residue(Op op) {
  return op == Op::kMod || op == Op::kBitAnd || op == Op::kWrap || op == Op::kDiv || op == Op::kShr;
}

// Whether it is a cell that holds sequences, or the count of one, plus or minus plain numbers.
inline bool is_count(const Program& program, ExprId id) {
  const Expr& expr = program.exprs[id];
  const auto is_plain = [&](ExprId operand) { return program.exprs[operand].range.sequence == kNone; };
  if (expr.op == Op::kAdd && is_plain(expr.a)) {
    return is_count(program, expr.b);
  }
  if (expr.op == Op::kAdd || expr.op == Op::kSub) {
    return is_plain(expr.b) && is_count(program, expr.a);
  }
  return !is_plain(id) && (expr.op == Op::kVar || expr.op == Op::kWord || expr.op == Op::kCountOf);
}

}  // namespace ringcheck

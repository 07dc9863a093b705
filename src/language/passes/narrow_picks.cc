// Drops the ends and streams that a statement's index cannot select.
//
// In `link[p * K + gen]` or `link[gen * P + p]`, each thread of an array has ends of its own. The merges ask
// which threads use an end, so a pick that also names the others' ends would make every such step explicit.
// An index is known by its range and by a stride, and a kEvaluate has already checked it.
#include <numeric>
#include <optional>

#include "language/intervals.h"
#include "language/passes/passes.h"

namespace ringcheck::language {
namespace {

// The values `offset + n * step`, for every integer n. The default is all values.
struct Stride {
  int64_t offset = 0;
  int64_t step = 1;
};

Stride either(const Stride& a, const Stride& b) {
  return {a.offset, std::gcd(std::gcd(a.step, b.step), a.offset - b.offset)};
}

class Strides {
 public:
  Strides(const Program& program, const Thread& thread)
      : program_(program), thread_(thread), variables_(thread.variables.size()) {}

  Stride of(ExprId id) {
    constexpr Type kNeverOverflows{-(1 << 24), 1 << 24};
    constexpr int kMostDepth = 1000;  // A chain of variables can be far deeper than the stack.
    const bool can_tell = ++depth_ <= kMostDepth && contains(kNeverOverflows, program_.exprs[id].range);
    const Stride stride = can_tell ? of(program_.exprs[id]) : Stride{};
    --depth_;
    return contains(kNeverOverflows, {stride.offset, stride.offset}) && stride.step <= kNeverOverflows.high
               ? stride
               : Stride{};
  }

 private:
  Stride of(const Expr& expr) {
    switch (expr.op) {
      case Op::kConst:
        return {expr.value, 0};
      case Op::kVar:
        return of_variable(expr.value);
      case Op::kIndex:
      case Op::kFit:
        return of(expr.a);
      case Op::kAdd:
      case Op::kSub: {
        const Stride a = of(expr.a);
        const Stride b = of(expr.b);
        return {expr.op == Op::kAdd ? a.offset + b.offset : a.offset - b.offset, std::gcd(a.step, b.step)};
      }
      case Op::kMul: {
        const Stride a = of(expr.a);
        const Stride b = of(expr.b);
        return {a.offset * b.offset,
                std::gcd(std::gcd(a.offset * b.step, b.offset * a.step), a.step * b.step)};
      }
      case Op::kCond:
        return either(of(expr.b), of(expr.c));
      default:
        return {};
    }
  }

  // A scalar is always set before it is read. One that is computed from itself can have any value.
  Stride of_variable(uint32_t variable) {
    if (!variables_[variable]) {
      variables_[variable] = Stride{};
      std::optional<Stride> all;
      for (const Instruction& at : thread_.code) {
        if (at.variable == variable || at.id_variable == variable || at.which_variable == variable) {
          const Stride set =
              at.code == Code::kAssign && thread_.variables[variable].size == 1 ? of(at.value) : Stride{};
          all = either(all.value_or(set), set);
        }
      }
      variables_[variable] = all.value_or(Stride{});
    }
    return *variables_[variable];
  }

  const Program& program_;
  const Thread& thread_;
  std::vector<std::optional<Stride>> variables_;
  int depth_ = 0;
};

// `operand op constant`, which cannot fail by itself.
ExprId apply(Program& program, Op op, ExprId operand, int64_t constant) {
  const Expr left = program.exprs[operand];
  program.exprs.push_back({.value = constant, .range = {constant, constant}, .where = left.where});
  program.exprs.push_back({.op = op,
                           .a = operand,
                           .b = static_cast<ExprId>(program.exprs.size() - 1),
                           .range = range_of(op, left.range, {constant, constant}, {}),
                           .may_fail = left.may_fail,
                           .where = left.where});
  return static_cast<ExprId>(program.exprs.size() - 1);
}

// A placement queue's size depends on the writes that name its end. So the traces of versions 1 and 2 of the
// fabric need the picks that they were found with, which began at index 0 unless only one was left.
void narrow(Program& program, Pick& pick, Stride stride) {
  Type range = clamp(program.exprs[pick.index].range, {0, std::ssize(pick.ids) - 1});
  if (program.variant.fabric <= 2) {
    range.low = range.low == range.high ? range.low : 0;
    stride = {};
  }
  std::vector<int64_t> indexes;
  for (int64_t index = range.low; index <= range.high; ++index) {
    if (stride.step == 0 ? index == stride.offset : (index - stride.offset) % stride.step == 0) {
      indexes.push_back(index);
    }
  }
  if (indexes.size() <= 1) {
    pick = {{pick.ids[indexes.empty() ? range.low : indexes[0]]}};
    return;
  }
  for (size_t i = 0; i < indexes.size(); ++i) {
    pick.ids[i] = pick.ids[indexes[i]];
  }
  pick.ids.resize(indexes.size());
  pick.index = indexes[0] == 0 ? pick.index : apply(program, Op::kSub, pick.index, indexes[0]);
  pick.index = stride.step == 1 ? pick.index : apply(program, Op::kDiv, pick.index, stride.step);
}

}  // namespace

void narrow_picks(Program& program, Thread& thread) {
  Strides strides(program, thread);
  for (Instruction& instruction : thread.code) {
    if (instruction.pick.index != kNone) {
      narrow(program, instruction.pick, strides.of(instruction.pick.index));
    }
  }
}

}  // namespace ringcheck::language

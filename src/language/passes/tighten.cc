// Rebuilds a program's expressions from the types of its variables and words.
//
// An expression that can give only one value and cannot fail becomes a constant, and a check that its operand
// always passes is dropped. No step is ever removed, and no range violation or wrap is lost.
#include <algorithm>

#include "language/intervals.h"
#include "language/limits.h"
#include "language/passes/passes.h"
#include "language/traverse.h"

namespace ringcheck::language {
namespace {

class Folder {
 public:
  // Moves the expressions out of the program; fold() puts back those that are still used.
  explicit Folder(Program& program)
      : program_(program), old_(std::move(program.exprs)), folded_(old_.size(), kNone) {
    program.exprs.clear();
  }

  void fold(Thread& thread) {
    for (Instruction& instruction : thread.code) {
      for_each_operand(instruction, [&](ExprId& id) { id = fold(id, thread.variables); });
    }
  }

  // `variables` are those of the thread that the expression belongs to.
  ExprId fold(ExprId id, const std::vector<Variable>& variables) {
    if (id == kNone) {
      return kNone;
    }
    if (folded_[id] == kNone) {
      Expr expr = old_[id];
      for (ExprId* operand : {&expr.a, &expr.b, &expr.c}) {
        *operand = fold(*operand, variables);
      }
      folded_[id] = make(std::move(expr), variables);
    }
    return folded_[id];
  }

 private:
  Type range(ExprId id) const { return id == kNone ? Type{} : program_.exprs[id].range; }
  bool may_fail(ExprId id) const { return id != kNone && program_.exprs[id].may_fail; }
  bool is_always(ExprId id, bool truth) const {
    return !may_fail(id) && !(truth ? may_be_zero(range(id)) : may_be_nonzero(range(id)));
  }
  bool is_flag(ExprId id) const { return contains({0, 1}, range(id)); }

  // Whether it is at most a length of `any` plus `excess`, whatever that length is. No record is.
  bool ends_by(ExprId id, int64_t excess) const {
    const Expr& expr = program_.exprs[id];
    if (expr.range.high <= 1 + excess) {
      return true;
    }
    if (expr.op == Op::kAdd && contains({0, limits::kMessages}, range(expr.b)) &&
        expr.range.low > INT64_MIN) {
      return ends_by(expr.a, excess - range(expr.b).high);
    }
    return expr.op == Op::kVar && expr.range.sequence != kNone && expr.range.notation == kNone &&
           expr.range.excess <= excess;
  }

  // The operand that the expression always equals, if there is one and the others cannot fail.
  ExprId same_as(const Expr& expr) const {
    switch (expr.op) {
      case Op::kIndex:
      case Op::kWrap:
        return contains({0, expr.value - 1}, range(expr.a)) ? expr.a : kNone;
      case Op::kFit:
        return contains(expr.range, range(expr.a)) &&
                       (expr.range.sequence == kNone || ends_by(expr.a, expr.range.excess))
                   ? expr.a
                   : kNone;
      case Op::kCond:
        return is_always(expr.a, true) ? expr.b : is_always(expr.a, false) ? expr.c : kNone;
      case Op::kAdd:
      case Op::kSub:
        return is_always(expr.b, false) ? expr.a : kNone;
      case Op::kNe:
        return is_always(expr.b, false) && is_flag(expr.a) ? expr.a : kNone;
      case Op::kAnd:
      case Op::kOr: {
        const bool neutral = expr.op == Op::kAnd;
        if (is_flag(expr.a) && (is_always(expr.b, neutral) || is_always(expr.a, !neutral))) {
          return expr.a;
        }
        return is_flag(expr.b) && is_always(expr.a, neutral) ? expr.b : kNone;
      }
      default:
        return kNone;
    }
  }

  ExprId make(Expr expr, const std::vector<Variable>& variables) {
    if (const ExprId same = same_as(expr); same != kNone) {
      return same;
    }
    expr.may_fail = may_fail(expr.a) || may_fail(expr.b) || may_fail(expr.c) || expr.op == Op::kIndex ||
                    expr.op == Op::kFit || may_be_undefined(expr.op, range(expr.b));
    if (expr.op == Op::kVar) {
      expr.range = variables[expr.value].type;
    } else if (expr.op == Op::kWord) {
      expr.range = program_.arrays[expr.value].type;
    } else if (expr.op != Op::kFit) {
      expr.range = range_of(expr, range(expr.a), range(expr.b), range(expr.c));
    }
    expr.range.wraps = false;
    if (expr.range.low == expr.range.high && !expr.may_fail && expr.op != Op::kWrap) {
      expr = {.value = expr.range.low, .range = expr.range, .where = expr.where};
    }
    program_.exprs.push_back(std::move(expr));
    return static_cast<ExprId>(program_.exprs.size() - 1);
  }

  Program& program_;
  std::vector<Expr> old_;
  std::vector<ExprId> folded_;
};

void drop_needless_checks(const Program& program, Instruction& instruction) {
  if (instruction.code != Code::kEvaluate && instruction.code != Code::kAssert) {
    return;
  }
  const Expr& value = program.exprs[instruction.value];
  if (!value.may_fail && (instruction.code == Code::kEvaluate || !may_be_zero(value.range))) {
    instruction = {.code = Code::kJump, .next = instruction.next};
  }
}

// The kVar expressions that a thread evaluates, each once.
std::vector<ExprId> reads_of(const Program& program, const Thread& thread, std::vector<bool>& seen) {
  std::vector<ExprId> reads;
  std::vector<ExprId> open;
  for (const Instruction& instruction : thread.code) {
    for_each_operand(instruction, [&](ExprId id) { open.push_back(id); });
  }
  while (!open.empty()) {
    const ExprId id = open.back();
    open.pop_back();
    if (id != kNone && !seen[id]) {
      seen[id] = true;
      const Expr& expr = program.exprs[id];
      open.insert(open.end(), {expr.a, expr.b, expr.c});
      if (expr.op == Op::kVar) {
        reads.push_back(id);
      }
    }
  }
  return reads;
}

// Stops setting the temporaries that nothing reads, and removes the variables that nothing mentions.
void drop_unused_variables(Program& program, Thread& thread, std::vector<bool>& seen) {
  const std::vector<ExprId> reads = reads_of(program, thread, seen);
  std::vector<bool> used(thread.variables.size());
  for (const ExprId id : reads) {
    used[program.exprs[id].value] = true;
  }
  for (Instruction& instruction : thread.code) {
    if (instruction.code != Code::kAssign || used[instruction.variable]) {
      continue;
    }
    if (!thread.variables[instruction.variable].name.empty() ||
        program.exprs[instruction.value].op == Op::kWrap) {
      used[instruction.variable] = true;
    }
  }
  std::vector<uint32_t> moved_to(used.size(), kNone);
  std::vector<Variable> kept;
  for (size_t i = 0; i < used.size(); ++i) {
    if (used[i]) {
      moved_to[i] = static_cast<uint32_t>(kept.size());
      kept.push_back(std::move(thread.variables[i]));
    }
  }
  thread.variables = std::move(kept);
  for (const ExprId id : reads) {
    program.exprs[id].value = moved_to[program.exprs[id].value];
  }
  for (Instruction& instruction : thread.code) {
    for (uint32_t* variable :
         {&instruction.variable, &instruction.id_variable, &instruction.which_variable}) {
      *variable = *variable == kNone ? kNone : moved_to[*variable];
    }
    if (instruction.code == Code::kAssign && instruction.variable == kNone) {
      instruction.code = program.exprs[instruction.value].may_fail ? Code::kEvaluate : Code::kJump;
    }
  }
}

}  // namespace

Program with_narrow_picks(Program program) {
  infer_ranges(program, false);
  Folder folder(program);
  for (Thread& thread : program.threads) {
    folder.fold(thread);
    narrow_picks(program, thread);
  }
  return program;
}

void tighten(Program& program) {
  Folder folder(program);
  for (Thread& thread : program.threads) {
    folder.fold(thread);
    for (Instruction& instruction : thread.code) drop_needless_checks(program, instruction);
    narrow_picks(program, thread);
    simplify_flow(program, thread);
  }
  for (std::vector<Property>* properties :
       {&program.invariants, &program.finals, &program.covers, &program.exemptions}) {
    for (Property& property : *properties) {
      property.holds = folder.fold(property.holds, {});
    }
  }
  std::vector<bool> seen(program.exprs.size());
  for (Thread& thread : program.threads) {
    drop_unused_variables(program, thread, seen);
    simplify_flow(program, thread);
  }
}

}  // namespace ringcheck::language

// A word that only ever gets constants and copies of other `mod` values never wraps by itself, however long
// the run. Its source does that, so a result should not ask it of the copy.
#include <algorithm>

#include "language/passes/passes.h"
#include "language/traverse.h"

namespace ringcheck::language {
namespace {

bool is_copy(const Program& program, const Thread& thread, ExprId id) {
  const Expr& expr = program.exprs[id];
  if (expr.op != Op::kVar) {
    return expr.op == Op::kConst || expr.op == Op::kWrap;
  }
  const Variable& variable = thread.variables[expr.value];
  if (!variable.name.empty()) {
    return variable.type.wraps;
  }
  return std::ranges::all_of(thread.code, [&](const Instruction& at) {
    if (at.variable != expr.value) {
      return true;
    }
    return at.code == Code::kAssign ? is_copy(program, thread, at.value)
                                    : at.word.array != kNone && program.arrays[at.word.array].type.wraps;
  });
}

}  // namespace

void find_computed_mods(Program& program) {
  std::vector<Points::Mod>& mods = program.points.mods;
  const auto type_of = [&](const WordRef& word) {
    return word.array == kNone ? Type{} : program.arrays[word.array].type;
  };
  const auto give = [&](const WordRef& word, bool copies) {
    if (const Type type = type_of(word); type.wraps && !copies) {
      mods[type.mod].is_computed = true;
    }
  };
  for (const Thread& thread : program.threads) {
    const auto copies = [&](ExprId value) { return is_copy(program, thread, value); };
    for (const Instruction& at : thread.code) {
      const Post& post = at.post;
      if (at.code == Code::kCpuFetchAdd || at.code == Code::kCpuCompareSwap) {
        give(at.word, at.code == Code::kCpuCompareSwap && copies(at.value));
      } else if (at.code == Code::kPost && has_source(post.verb)) {
        give(post.remote, type_of(post.local).wraps);
      } else if (at.code == Code::kPost) {
        give(post.remote, post.verb != Verb::kFetchAdd && std::ranges::all_of(post.values, copies));
        give(post.local, type_of(post.remote).wraps);
      } else if (at.value != kNone && program.exprs[at.value].op == Op::kWrap) {
        const Expr& wrap = program.exprs[at.value];
        mods[wrap.mod].is_computed = mods[wrap.mod].is_computed || !copies(wrap.a);
      }
    }
  }
}

void place_remainders(Program& program) {
  const std::vector<Points::Statement>& statements = program.points.statements;
  const auto place = [&](const Expr& part) {
    if (part.remainder == kNone) return;
    const auto next = std::ranges::upper_bound(statements, part.where, {}, &Points::Statement::where);
    if (next != statements.begin())
      program.points.remainders[part.remainder].statement = std::prev(next)->point;
  };
  for (const Thread& thread : program.threads) {
    for (const Instruction& at : thread.code) {
      for_each_operand(at, [&](ExprId operand) { for_each_part(program, operand, place); });
    }
  }
}

}  // namespace ringcheck::language

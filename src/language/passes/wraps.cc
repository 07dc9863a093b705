// A word that only ever gets constants and copies of other `mod` values never wraps by itself, however long
// the run. Its source does that, so a result should not ask it of the copy.
#include <algorithm>
#include <set>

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

bool is_zero(const Program& program, ExprId id) {
  return program.exprs[id].op == Op::kConst && program.exprs[id].value == 0;
}

// As `n % M`, `n & (M - 1)` or `n == M - 1 ? 0 : n + 1`, also by way of variables and routines' results.
bool is_remainder(const Program& program, const Thread& thread, ExprId start) {
  std::set<int64_t> followed;
  for (std::vector<ExprId> work = {start}; !work.empty();) {
    const Expr& expr = program.exprs[work.back()];
    work.pop_back();
    if (expr.op == Op::kMod || expr.op == Op::kBitAnd ||
        (expr.op == Op::kCond && is_zero(program, expr.b) != is_zero(program, expr.c))) {
      return true;
    }
    if (expr.op == Op::kFit) {
      work.push_back(expr.a);
    } else if (expr.op == Op::kCond) {
      work.insert(work.end(), {expr.b, expr.c});
    } else if (expr.op == Op::kVar && followed.insert(expr.value).second) {
      for (const Instruction& at : thread.code) {
        if (at.code == Code::kAssign && at.variable == expr.value) work.push_back(at.value);
      }
    }
  }
  return false;
}

// By variable: the declaration of its `mod` type, or of that of the word that is loaded into it.
std::vector<uint32_t> mods_held(const Program& program, const Thread& thread) {
  std::vector<uint32_t> held(thread.variables.size());
  std::ranges::transform(thread.variables, held.begin(), [](const Variable& each) { return each.type.mod; });
  for (const Instruction& at : thread.code) {
    if (at.code == Code::kLoad) {
      held[at.variable] = program.arrays[at.word.array].type.mod;
    }
  }
  return held;
}

// As in `if (n == M - 1) { n = 0; }` or `if (n + 1 < M) { n += 1; } else { n = 0; }`: a test of the value
// against its end, one of whose arms sets it to 0. Any other 0 is a reset.
void find_wraps_in_arms(Program& program, const Thread& thread, const std::vector<uint32_t>& held,
                        const Instruction& branch) {
  std::set<uint32_t> tested;
  std::set<int64_t> constants;
  for_each_part(program, branch.value, [&](const Expr& part) {
    if (part.op == Op::kVar && held[part.value] != kNone) {
      tested.insert(held[part.value]);
    } else if (part.op == Op::kConst) {
      constants.insert(part.value);
    }
  });
  if (tested.empty()) {
    return;
  }
  for_each_target(branch, [&](Pc pc) {
    for (; thread.code[pc].other == kNone && thread.code[pc].next != kNone && thread.code[pc].next > pc;
         pc = thread.code[pc].next) {
      const ExprId value = thread.code[pc].value;
      if (value == kNone || program.exprs[value].op != Op::kWrap) {
        continue;
      }
      const Expr& wrap = program.exprs[value];
      if (tested.contains(wrap.mod)) {
        program.points.mods[wrap.mod].is_reduced |=
            is_zero(program, wrap.a) &&
            (constants.contains(wrap.value - 1) || constants.contains(wrap.value));
        return;
      }
    }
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
    const std::vector<uint32_t> held = mods_held(program, thread);
    const auto reduces = [&](ExprId value) { return is_remainder(program, thread, value); };
    const auto copies = [&](ExprId value) { return is_copy(program, thread, value); };
    for (const Instruction& at : thread.code) {
      const Post& post = at.post;
      if (at.code == Code::kBranch) {
        find_wraps_in_arms(program, thread, held, at);
      } else if (at.code == Code::kCpuFetchAdd || at.code == Code::kCpuCompareSwap) {
        give(at.word, at.code == Code::kCpuCompareSwap && copies(at.value));
      } else if (at.code == Code::kPost && has_source(post.verb)) {
        give(post.remote, type_of(post.local).wraps);
      } else if (at.code == Code::kPost) {
        give(post.remote, post.verb != Verb::kFetchAdd && std::ranges::all_of(post.values, copies));
        if (const Type type = type_of(post.remote); type.wraps && is_inline(post.verb)) {
          mods[type.mod].is_reduced |= std::ranges::any_of(post.values, reduces);
        }
        give(post.local, type_of(post.remote).wraps);
      } else if (at.value != kNone && program.exprs[at.value].op == Op::kWrap) {
        const Expr& wrap = program.exprs[at.value];
        mods[wrap.mod].is_computed = mods[wrap.mod].is_computed || !copies(wrap.a);
        mods[wrap.mod].is_reduced |= reduces(wrap.a);
      }
    }
  }
}

}  // namespace ringcheck::language

#include "merge/counters.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "language/intervals.h"
#include "language/traverse.h"

namespace ringcheck {
namespace {

constexpr size_t kMostGuarded = 64;  // Instructions between a test and the assignment that it guards.

// The ways in which a value can move.
using Trend = unsigned;
constexpr Trend kRises = 1;
constexpr Trend kFalls = 2;
constexpr Trend kEither = kRises | kFalls;

constexpr Trend reversed(Trend trend) { return trend == kRises || trend == kFalls ? trend ^ kEither : trend; }

Trend trend_of(const Program& program, ExprId id, const std::function<Trend(uint32_t)>& of_variable) {
  if (id == kNone) {
    return 0;
  }
  const Expr& expr = program.exprs[id];
  const Trend a = trend_of(program, expr.a, of_variable);
  const Trend b = trend_of(program, expr.b, of_variable);
  const Trend any = a | b | trend_of(program, expr.c, of_variable);
  if (expr.range.low < INT32_MIN || expr.range.high > INT32_MAX) {
    return kEither;  // It may have overflowed.
  }
  if (expr.op == Op::kVar && expr.a == kNone) {
    return of_variable(expr.value);
  }
  if (expr.op == Op::kAdd || expr.op == Op::kFit) {
    return any;
  }
  if (expr.op == Op::kSub || expr.op == Op::kGt || expr.op == Op::kGe) {
    return a | reversed(b);
  }
  if (expr.op == Op::kLt || expr.op == Op::kLe) {
    return reversed(a) | b;
  }
  return any != 0 || (expr.op == Op::kVar && of_variable(expr.value) != 0) ? kEither : 0;
}

bool adds_to(const Program& program, ExprId id, uint32_t variable) {
  const Expr& expr = program.exprs[id];
  if (expr.op == Op::kFit) {
    return adds_to(program, expr.a, variable);
  }
  return expr.op == Op::kAdd && program.exprs[expr.a].op == Op::kVar &&
         program.exprs[expr.a].value == variable && program.exprs[expr.a].a == kNone &&
         program.exprs[expr.b].range.low >= 0 && expr.range.low >= INT32_MIN;
}

bool sets(const Instruction& at, uint32_t variable) {
  return at.variable == variable || at.id_variable == variable || at.which_variable == variable;
}

// How the variable moves once the thread has been at `start`.
Trend trend_after(const Program& program, const Thread& thread, Pc start, uint32_t variable) {
  Trend trend = 0;
  walk(thread, start, [&](Pc pc) {
    const Instruction& at = thread.code[pc];
    if (sets(at, variable)) {
      trend |= at.code == Code::kAssign && adds_to(program, at.value, variable) ? kRises : kEither;
    }
    return true;
  });
  return trend;
}

// Whether the post writes values that never fall, and they become visible in that order.
bool writes_counter(const Program& program, const Usage& usage, const Thread& thread, Pc pc) {
  const Instruction& at = thread.code[pc];
  const Array& array = program.arrays[at.post.remote.array];
  const EndId end = at.pick.ids[0];
  return is_inline(at.post.verb) && at.post.words == 1 && at.pick.ids.size() == 1 && !array.type.wraps &&
         program.queue_pair_of(end).placement != Placement::kAny && !usage.resets_either_end(end) &&
         program.exprs[at.post.values[0]].range.low >= array.initial &&
         trend_of(program, at.post.values[0],
                  [&](uint32_t variable) { return trend_after(program, thread, pc, variable); }) <= kRises;
}

// Whether nothing but one such post can write the word.
bool only_grows(const Program& program, const Usage& usage, const WordRef& word) {
  const auto overlaps = [&](const WordRef& other, uint32_t words) {
    const auto range = [&](ExprId index) { return index == kNone ? Type() : program.exprs[index].range; };
    return other.array == word.array && range(other.index).low <= range(word.index).high &&
           range(word.index).low - words < range(other.index).high;
  };
  int writers = 0;
  for (const Thread& thread : program.threads) {
    for (Pc pc = 0; pc < thread.code.size(); ++pc) {
      const Instruction& at = thread.code[pc];
      const bool targets = has_target(at.post.verb) && overlaps(at.post.remote, at.post.words);
      if (is_undeclared(at.code) || (writes_word(at.code) && overlaps(at.word, 1)) ||
          (has_result(at.post.verb) && overlaps(at.post.local, at.post.words)) ||
          (targets && (++writers > 1 || !writes_counter(program, usage, thread, pc)))) {
        return false;
      }
    }
  }
  return true;
}

bool is_scalar(const Program& program, ExprId id, uint32_t variable) {
  return id != kNone && program.exprs[id].op == Op::kVar && program.exprs[id].value == variable;
}

bool are_same(const Program& program, ExprId one, ExprId other) {
  if (one == kNone || other == kNone) {
    return one == other;
  }
  const Expr& x = program.exprs[one];
  const Expr& y = program.exprs[other];
  return x.op == y.op && x.value == y.value && are_same(program, x.a, y.a) && are_same(program, x.b, y.b) &&
         are_same(program, x.c, y.c);
}

// Whether that outcome of the test means that the value is no less than the variable.
bool bounds(const Program& program, ExprId test, bool holds, ExprId value, uint32_t variable) {
  const Expr& expr = program.exprs[test];
  if (expr.op == (holds ? Op::kAnd : Op::kOr)) {
    return bounds(program, expr.a, holds, value, variable) || bounds(program, expr.b, holds, value, variable);
  }
  const auto compares = [&](ExprId greater, ExprId less) {
    return (are_same(program, greater, value) ||
            program.exprs[greater].range.high <= program.exprs[value].range.low) &&
           (is_scalar(program, less, variable) || adds_to(program, less, variable));
  };
  const bool is_equal = expr.op == (holds ? Op::kEq : Op::kNe);
  const bool is_greater = expr.op == Op::kGt || expr.op == Op::kGe;
  const bool is_less = expr.op == Op::kLt || expr.op == Op::kLe;
  return ((is_equal || (holds ? is_greater : is_less)) && compares(expr.a, expr.b)) ||
         ((is_equal || (holds ? is_less : is_greater)) && compares(expr.b, expr.a));
}

// Whether the instruction may lie between a test and the assignment of that value to the variable. That must
// be sure to come.
bool leaves_alone(const Program& program, const Instruction& at, const Expr& value, uint32_t variable) {
  bool reads = false;
  for_each_operand(at, [&](ExprId operand) {
    for_each_part(program, operand, [&](const Expr& part) {
      reads = reads || (part.op == Op::kVar && part.value == variable);
    });
  });
  return at.code == Code::kReach || at.code == Code::kJump ||
         (at.other == kNone && at.arms.empty() && value.op == Op::kVar && value.a == kNone && !reads &&
          !sets(at, variable) && !sets(at, value.value));
}

// Whether every way to `pc` has tested that. `between` gets the places that lie behind those tests.
bool is_guarded(const Program& program, const Thread& thread, Pc pc, ExprId value, uint32_t variable,
                std::set<Pc>& between) {
  if (!between.insert(pc).second) {
    return true;
  }
  bool guarded = pc != 0 && between.size() <= kMostGuarded;
  for (Pc before = 0; guarded && before < thread.code.size(); ++before) {
    const Instruction& at = thread.code[before];
    for_each_target(at, [&](const Pc& next) {
      guarded =
          guarded &&
          (next != pc ||
           (at.code == Code::kBranch && bounds(program, at.value, &next == &at.next, value, variable)) ||
           (leaves_alone(program, at, program.exprs[value], variable) &&
            is_guarded(program, thread, before, value, variable, between)));
    });
  }
  return guarded;
}

// If it copies a scalar that was found no less, that scalar is the floor from the test on.
bool may_lower(const Program& program, const Thread& thread, Pc pc, uint32_t variable,
               std::vector<uint32_t>& floors) {
  const Instruction& at = thread.code[pc];
  if (at.code != Code::kAssign || at.variable != variable) {
    return sets(at, variable);
  }
  const ExprId value = program.exprs[at.value].op == Op::kFit ? program.exprs[at.value].a : at.value;
  const Expr& expr = program.exprs[value];
  if (adds_to(program, value, variable) || (expr.op == Op::kMax && (is_scalar(program, expr.a, variable) ||
                                                                    is_scalar(program, expr.b, variable)))) {
    return false;
  }
  std::set<Pc> between;
  if (!is_guarded(program, thread, pc, value, variable, between)) {
    return true;
  }
  for (const Pc each : between) {
    floors[each] = expr.op == Op::kVar && expr.a == kNone ? expr.value : variable;
  }
  return false;
}

}  // namespace

Drift drift_of(const Program& program, const Instruction& at) {
  if (at.code != Code::kAssign) return kEitherWay;
  const Expr& assigned = program.exprs[at.value];
  const Expr& sum = assigned.op == Op::kFit ? program.exprs[assigned.a] : assigned;
  if (sum.op != Op::kAdd && sum.op != Op::kSub) return kEitherWay;
  if (language::contains(sum.range, language::kEverything)) return kEitherWay;  // It may wrap at 64 bits.
  const Expr& old = program.exprs[sum.a];
  if (old.op != Op::kVar || old.value != at.variable || old.a != at.index) return kEitherWay;
  return program.exprs[sum.b].range.low <= 0 ? kEitherWay : sum.op == Op::kAdd ? kUpward : kDownward;
}

std::vector<uint32_t> floors_of(const Program& program, const Thread& thread, uint32_t variable) {
  std::vector<uint32_t> floors(thread.code.size(), variable);
  for (Pc pc = 0; pc < floors.size(); ++pc) {
    if (may_lower(program, thread, pc, variable, floors)) {
      floors[pc] = kNone;
    }
  }
  for (std::vector<uint32_t> before; std::exchange(before, floors) != floors;) {
    for (Pc pc = floors.size(); pc-- > 0;) {
      for_each_target(thread.code[pc],
                      [&](Pc next) { floors[pc] = floors[next] == kNone ? kNone : floors[pc]; });
    }
  }
  return floors;
}

bool raises_for_good(const Program& program, const Thread& thread, Pc pc) {
  const Instruction& at = thread.code[pc];
  if (at.code != Code::kAssign || at.in_guard || thread.variables[at.variable].type.sequence == kNone ||
      !adds_to(program, at.value, at.variable) || trend_after(program, thread, pc, at.variable) != kRises) {
    return false;
  }
  const auto is_count = [&](ExprId id) { return is_scalar(program, id, at.variable); };
  // It stays live if the sum is checked, or if every way here tests it.
  const Expr& value = program.exprs[at.value];
  bool is_tested = pc != 0;
  for (const Instruction& before : thread.code) {
    const Expr* test = before.code == Code::kBranch ? &program.exprs[before.value] : nullptr;
    for_each_target(before, [&](Pc next) {
      is_tested =
          is_tested && (next != pc || (test != nullptr && test->op >= Op::kEq && test->op <= Op::kGe &&
                                       (is_count(test->a) || is_count(test->b))));
    });
  }
  const bool is_checked = value.op == Op::kFit;
  const Expr& sum = is_checked ? program.exprs[value.a] : value;
  return (is_checked || is_tested) && sum.op == Op::kAdd && program.exprs[sum.b].op == Op::kConst &&
         program.exprs[sum.b].value > 0;
}

bool has_only_counters(const Program& program, const Usage& usage, uint32_t array) {
  const auto is_fine = [&](const Instruction& at) {
    if ((writes_word(at.code) && at.word.array == array) ||
        (has_result(at.post.verb) && at.post.local.array == array)) {
      return false;
    }
    return !has_target(at.post.verb) || at.post.remote.array != array ||
           only_grows(program, usage, at.post.remote);
  };
  return std::ranges::all_of(program.threads,
                             [&](const Thread& thread) { return std::ranges::all_of(thread.code, is_fine); });
}

bool waits_for_counter(const Program& program, const Usage& usage, const Liveness& liveness, uint32_t thread,
                       Pc pc) {
  const std::vector<Instruction>& code = program.threads[thread].code;
  const Instruction& load = code[pc];
  if (load.code != Code::kLoad || program.cpu == Cpu::kArm || load.variable == kNone) {
    return false;
  }
  const Instruction& use = code[load.next];
  return use.code == Code::kBranch && code[use.other].code == Code::kRetry &&
         !program.exprs[use.value].may_fail && !liveness.live(thread, use.next, load.variable) &&
         program.exprs[use.value].range.low >= 0 &&
         trend_of(program, use.value,
                  [&](uint32_t variable) { return variable == load.variable ? kRises : 0; }) <= kRises &&
         only_grows(program, usage, load.word);
}

}  // namespace ringcheck

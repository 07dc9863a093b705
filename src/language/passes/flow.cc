// The passes that look only at the flow of control.
#include "language/passes/flow.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "language/passes/passes.h"
#include "language/passes/waits.h"
#include "language/traverse.h"

namespace ringcheck::language {
namespace {

// Whether a condition holds, if its constants decide that: `x && OFF` never does.
std::optional<bool> known_truth(const Program& program, ExprId id) {
  const Expr& expr = program.exprs[id];
  if (expr.op == Op::kConst) {
    return expr.value != 0;
  }
  if (expr.op == Op::kNot) {
    const std::optional<bool> operand = known_truth(program, expr.a);
    return operand ? std::optional(!*operand) : std::nullopt;
  }
  const bool decisive = expr.op == Op::kOr;
  if ((expr.op == Op::kAnd || expr.op == Op::kOr) &&
      (known_truth(program, expr.a) == decisive || known_truth(program, expr.b) == decisive)) {
    return decisive;
  }
  return std::nullopt;
}

// Which marks some thread can reach.
std::vector<bool> reachable_marks(const Program& program, size_t marks, bool use_constants) {
  std::vector<bool> found(marks);
  for (Thread thread : program.threads) {
    if (use_constants) take_constant_branches(program, thread);
    const std::vector<bool> seen = reachable(thread);
    for (Pc pc = 0; pc < thread.code.size(); ++pc) {
      if (seen[pc] && thread.code[pc].code == Code::kReach) {
        found[thread.code[pc].number] = true;
      }
    }
  }
  return found;
}

// The first instruction from `pc` on that is no jump. Every cycle holds a step, a kRound or a kRetry, so
// there is one.
Pc past_jumps(std::vector<Instruction>& code, Pc pc) {
  Pc target = pc;
  while (code[target].code == Code::kJump) {
    target = code[target].next;
  }
  while (pc != target) {
    pc = std::exchange(code[pc].next, target);
  }
  return target;
}

bool has_step_free_round(const Thread& thread, Pc enter, Pc round) {
  bool found = false;
  walk(thread, enter, [&](Pc pc) {
    const Code code = thread.code[pc].code;
    found = found || pc == round;
    return !found && !is_step(code) && code != Code::kRetry;
  });
  return found;
}

}  // namespace

void number_points(Program& program, const std::vector<Mark>& marks) {
  const std::vector<bool> with_constants = reachable_marks(program, marks.size(), true);
  const std::vector<bool> without_constants = reachable_marks(program, marks.size(), false);
  Points& points = program.points;
  points.first_wrapped = points.full(program.queue_pairs.size(), Points::kSendQueue);
  points.first_assumed = points.wrapped(points.mods.size());
  points.count = points.assumed(points.assumptions.size(), true);
  std::vector<uint32_t> point_of(marks.size(), kNone);
  for (size_t i = 0; i < marks.size(); ++i) {
    if (marks[i].assumption != kNone) {
      point_of[i] = points.assumed(marks[i].assumption, marks[i].holds);
    } else if (marks[i].is_goal) {
      point_of[i] = points.count++;
      points.goals.push_back({point_of[i], marks[i].name});
    } else if (with_constants[i] || !without_constants[i]) {
      point_of[i] = points.count++;
      points.statements.push_back({point_of[i], marks[i].where});
    }
  }
  std::ranges::sort(points.statements, {}, [](const Points::Statement& statement) {
    return std::tuple(statement.where.file, statement.where.line, statement.where.column);
  });
  for (Property& cover : program.covers) {
    cover.point = point_of[cover.point];
  }
  for (Thread& thread : program.threads) {
    for (Instruction& instruction : thread.code) {
      if (instruction.code == Code::kReach) {
        instruction.number = point_of[instruction.number];
        instruction.code = instruction.number == kNone ? Code::kJump : Code::kReach;
      }
    }
  }
}

std::vector<bool> switched_on(const Program& program, const Thread& thread) {
  Thread opened = thread;
  for (const WaitInCode& wait : waits_of(program, thread)) open_ways_out(wait, opened);
  take_constant_branches(program, opened);
  return reachable(opened);
}

std::vector<bool> reachable(const Thread& thread) {
  std::vector<bool> seen(thread.code.size());
  walk(thread, 0, [&](Pc pc) {
    seen[pc] = true;
    return true;
  });
  return seen;
}

void take_constant_branches(const Program& program, Thread& thread) {
  for (Instruction& instruction : thread.code) {
    if (instruction.code != Code::kBranch) {
      continue;
    }
    if (const std::optional<bool> truth = known_truth(program, instruction.value)) {
      instruction.code = program.exprs[instruction.value].may_fail ? Code::kEvaluate : Code::kJump;
      instruction.next = *truth ? instruction.next : instruction.other;
      instruction.other = kNone;
    }
  }
}

void simplify_flow(const Program& program, Thread& thread) {
  take_constant_branches(program, thread);
  std::vector<Instruction>& code = thread.code;
  const std::vector<bool> seen = reachable(thread);
  const Pc start = past_jumps(code, 0);
  std::vector<Pc> kept = {start};
  std::vector<Pc> moved_to(code.size(), kNone);
  moved_to[start] = 0;
  for (Pc pc = 0; pc < code.size(); ++pc) {
    if (seen[pc] && code[pc].code != Code::kJump && pc != start) {
      moved_to[pc] = static_cast<Pc>(kept.size());
      kept.push_back(pc);
    }
  }
  std::vector<Instruction> result;
  result.reserve(kept.size());
  for (const Pc pc : kept) {
    for_each_target(result.emplace_back(code[pc]),
                    [&](Pc& target) { target = moved_to[past_jumps(code, target)]; });
  }
  code = std::move(result);
}

void drop_needless_counters(Thread& thread) {
  std::vector<Pc> round_of(thread.loops, kNone);
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    if (thread.code[pc].code == Code::kRound) {
      round_of[thread.code[pc].number] = pc;
    }
  }
  thread.loops = 0;
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    if (thread.code[pc].code != Code::kEnterLoop) {
      continue;
    }
    const Pc round = round_of[thread.code[pc].number];
    const bool counts = round != kNone && has_step_free_round(thread, pc, round);
    for (const Pc part : {pc, round == kNone ? pc : round}) {
      thread.code[part].number = thread.loops;
      thread.code[part].code = counts ? thread.code[part].code : Code::kJump;
    }
    thread.loops += counts ? 1 : 0;
  }
}

}  // namespace ringcheck::language

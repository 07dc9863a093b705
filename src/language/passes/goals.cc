// The passes that say what keeps a state from being `stuck`. docs/language.md, "Properties", has the rules.
#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "language/crashes.h"
#include "language/flow_graph.h"
#include "language/passes/flow.h"
#include "language/passes/passes.h"
#include "language/passes/waits.h"
#include "language/syntax/diagnostics.h"
#include "language/traverse.h"

namespace ringcheck::language {
namespace {

bool thread_has(const Thread& thread, Code code) {
  return std::ranges::count(thread.code, code, &Instruction::code) != 0;
}

// Whether a fixed length may make a constant of an expression that holds a length of `any`, or decide its
// truth.
bool length_decides(const Program& program, ExprId id, const std::set<int64_t>& copies) {
  if (id == kNone) return false;
  const Expr& expr = program.exprs[id];
  if (expr.op == Op::kVar || expr.op == Op::kWord) return expr.op == Op::kVar && copies.contains(expr.value);
  const auto decides = [&](ExprId operand) { return length_decides(program, operand, copies); };
  if (expr.op == Op::kAnd || expr.op == Op::kOr) return decides(expr.a) || decides(expr.b);
  if (expr.op == Op::kCond) return decides(expr.a);
  const auto is_fixed = [&](ExprId operand) {
    return operand == kNone || program.exprs[operand].op == Op::kConst;
  };
  const bool first = decides(expr.a);
  const bool second = decides(expr.b);
  return expr.op == Op::kLength ||
         ((first || second) && (first || is_fixed(expr.a)) && (second || is_fixed(expr.b)));
}

// The variables that settle_constants() may find constant at a fixed length.
std::set<int64_t> copies_of_the_length(const Program& program, const Thread& thread) {
  std::set<int64_t> copies;
  if (program.sequences.empty()) return copies;
  std::map<uint32_t, int> settings;
  for (const Instruction& at : thread.code) ++settings[at.variable];
  for (const Instruction& at : thread.code) {
    if (at.code == Code::kAssign &&
        (thread.variables[at.variable].name.empty() || settings[at.variable] == 1) &&
        (program.exprs[at.value].op == Op::kConst || length_decides(program, at.value, copies)))
      copies.insert(at.variable);
  }
  return copies;
}

// Whether the thread's code has a way to one of those `rounds` at every length.
bool always_loops(const Program& program, const Thread& thread, const std::set<Pc>& rounds) {
  const std::set<int64_t> copies = copies_of_the_length(program, thread);
  const std::vector<std::vector<Pc>> sources = predecessors(thread);
  std::vector<int> targets_needed(thread.code.size());
  std::vector<Pc> work;
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    const Instruction& at = thread.code[pc];
    if (rounds.contains(pc)) {
      work.push_back(pc);
    } else {
      targets_needed[pc] = at.code == Code::kBranch && length_decides(program, at.value, copies) ? 2 : 1;
    }
  }
  for (size_t index = 0; index < work.size(); ++index) {
    for (const Pc source : sources[work[index]]) {
      if (--targets_needed[source] == 0) work.push_back(source);
    }
  }
  return targets_needed[0] <= 0;
}

// It loops, and could not end even by leaving each wait that leads to no `progress`. If constants close such
// a wait, only a loop that is meant to keep it counts.
bool is_endless(const Program& program, Thread thread) {
  const std::vector<WaitInCode> waits = waits_of(program, thread);
  take_constant_branches(program, thread);
  const std::vector<bool> runs = reachable(thread);
  const std::vector<bool> works = goal_follows(
      thread, [](const Instruction& at) { return at.code == Code::kProgress; },
      [](const Instruction&) { return true; });
  Thread opened = thread;
  std::set<Pc> rounds;
  if (program.old.code_counts_as_written) {
    for (Pc pc = 0; pc < thread.code.size(); ++pc) {
      if (thread.code[pc].code == Code::kRound) rounds.insert(pc);
    }
  } else {
    for (const WaitInCode& wait : waits) {
      if (!works[wait.repeats[0]]) open_ways_out(wait, opened);
    }
    const bool has_closed_wait = reachable(opened) != runs;
    for (const WaitInCode& wait : waits) {
      const Pc repeat = wait.repeats[0];
      const bool keeps_it =
          std::ranges::all_of(wait.ways_out, [&](Pc way) { return works[repeat] && !runs[way]; });
      if (thread.code[repeat].code == Code::kRound && (keeps_it || !has_closed_wait)) rounds.insert(repeat);
    }
  }
  return !reachable(opened)[end_of(thread)] && always_loops(program, thread, rounds);
}

void number_goals_given_up(Program& program, const Program& duties) {
  for (uint32_t id = 0; id < program.threads.size(); ++id) {
    Thread& thread = program.threads[id];
    if (!thread_has(thread, Code::kAbort)) continue;
    const std::vector<bool> is_on = switched_on(duties, duties.threads[id]);
    for (Pc pc = 0; pc < thread.code.size(); ++pc) {
      Instruction& at = thread.code[pc];
      if (at.code != Code::kAbort || at.text.empty()) continue;
      at.number = std::ranges::find(program.goals, at.text, &ProgressGoal::name) - program.goals.begin();
      if (at.number < program.goals.size()) continue;
      if (is_on[pc])
        refuse(at.where, "this 'abort' gives up the goal '{0}', but no thread has `progress({0});`", at.text);
      at.text.clear();
    }
  }
}

}  // namespace

void find_progress_goals(Program& program, const Program& duties) {
  std::map<std::pair<std::string, uint32_t>, uint32_t> numbers;  // By name, or else by thread.
  for (uint32_t id = 0; id < program.threads.size(); ++id) {
    Thread& thread = program.threads[id];
    if (!thread_has(thread, Code::kProgress)) continue;
    const std::vector<bool> is_on = switched_on(duties, duties.threads[id]);
    for (Pc pc = 0; pc < thread.code.size(); ++pc) {
      Instruction& at = thread.code[pc];
      if (at.code != Code::kProgress) continue;
      at.number = kNone;
      if (!is_on[pc]) continue;
      const auto [entry, is_new] =
          numbers.try_emplace({at.text, at.text.empty() ? id : kNone}, numbers.size());
      if (is_new) program.goals.push_back({.name = at.text, .point = program.points.count++});
      at.number = entry->second;
      std::vector<uint32_t>& threads = program.goals[at.number].threads;
      if (threads.empty() || threads.back() != id) threads.push_back(id);
    }
  }
  number_goals_given_up(program, duties);
}

void exempt_endless_processes(Program& program, const Program& duties) {
  for (uint32_t id = 0; id < duties.threads.size() && program.has_progress; ++id) {
    Thread& thread = program.threads[id];
    // A `var` must neither close its way to the end, nor seem to open one to a loop.
    thread.is_service =
        thread.is_service || (is_endless(duties, duties.threads[id]) && is_endless(program, thread));
  }
}

}  // namespace ringcheck::language

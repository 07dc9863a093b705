// The passes that say what keeps a state from being `stuck`. docs/language.md, "Properties", has the rules.
#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "language/evaluate.h"
#include "language/passes/passes.h"
#include "language/traverse.h"

namespace ringcheck::language {
namespace {

bool thread_has(const Thread& thread, Code code) {
  return std::ranges::count(thread.code, code, &Instruction::code) != 0;
}

// Whether a thread can loop or wait there. One that does neither on its way to an end comes to it in every
// fair run.
bool may_stay(const Instruction& at) {
  return at.code == Code::kRound || at.code == Code::kRetry ||
         (is_step(at.code) && kInstructions[at.code].waits_for != 0);
}

void find_avoidable_assumptions(Thread& thread) {
  std::vector<bool> reached(thread.code.size());
  for (Pc source = 0; source < thread.code.size(); ++source) {
    if (reached[source] || !may_stay(thread.code[source])) continue;
    walk(thread, source, [&](Pc pc) {
      thread.code[pc].is_avoidable |= thread.code[pc].code == Code::kCut;
      const bool is_new = !reached[pc];
      reached[pc] = true;
      return is_new;
    });
  }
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

// The temporaries that hold such an expression. A fixed length needs none for a constant.
std::set<int64_t> copies_of_the_length(const Program& program, const Thread& thread) {
  std::set<int64_t> copies;
  for (const Instruction& at : thread.code) {
    if (at.code == Code::kAssign && thread.variables[at.variable].name.empty() &&
        length_decides(program, at.value, copies))
      copies.insert(at.variable);
  }
  return copies;
}

// Whether the thread's code has a way to a loop at every length.
bool always_loops(const Program& program, const Thread& thread) {
  const std::set<int64_t> copies = copies_of_the_length(program, thread);
  std::vector<std::vector<Pc>> sources(thread.code.size());
  std::vector<int> targets_needed(thread.code.size());
  std::vector<Pc> work;
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    const Instruction& at = thread.code[pc];
    for_each_target(at, [&](Pc next) { sources[next].push_back(pc); });
    if (at.code == Code::kRound) {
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

// No other thread can keep it waiting for its own store buffer, but each can win the lock before it.
bool may_be_kept(const Program& program, const Instruction& at) {
  if (is_on_lock(program, at)) return at.code != Code::kStore;
  return may_stay(at) && (!is_step(at.code) || is_on_end(at.code) || at.code == Code::kFinishRevoke);
}

// The aborts that a thread can still come to at some length, and the work that it can come to at every one.
struct Ahead {
  Ahead(const Program& program, const Thread& thread, Pc from, const std::set<int64_t>& copies) {
    walk(thread, from, [&](Pc pc) {
      if (thread.code[pc].code == Code::kAbort) aborts.push_back(pc);
      return !always_fails(program, thread.code[pc]);
    });
    walk(thread, from, [&](Pc pc) {
      const Instruction& at = thread.code[pc];
      const bool tests = at.code == Code::kBranch || at.code == Code::kAssert;
      if (length_decides(program,
                         tests                       ? at.value
                         : at.code == Code::kDeliver ? at.pick.index
                                                     : kNone,
                         copies))
        return false;
      if (at.code == Code::kDeliver) streams.insert(at.pick.ids.begin(), at.pick.ids.end());
      has_progress = has_progress || at.code == Code::kProgress;
      return !always_fails(program, at);
    });
  }

  std::vector<Pc> aborts;
  std::set<uint32_t> streams;
  bool has_progress = false;
};

// Whether `stuck` asks for nothing but these goals.
bool is_all_work(const Program& program, const std::vector<uint32_t>& goals) {
  return !goals.empty() && goals.size() == program.goals.size() && program.streams.empty() &&
         std::ranges::all_of(program.threads, &Thread::is_service);
}

// A service gives up work of its own only if it has that ahead wherever it may stay before its `abort`.
void find_avoidable_aborts(Program& program, uint32_t id) {
  Thread& service = program.threads[id];
  const std::set<int64_t> copies = copies_of_the_length(program, service);
  for (Pc pc = 0; pc < service.code.size(); ++pc) {
    if (!may_be_kept(program, service.code[pc])) continue;
    const Ahead ahead(program, service, pc, copies);
    for (const Pc end : ahead.aborts) {
      Instruction& abort = service.code[end];
      if (!std::exchange(abort.is_avoidable, true)) {
        abort.own_streams.assign(ahead.streams.begin(), ahead.streams.end());
        abort.own_goals = goals_served(program, id, {.code = Code::kEnd});
      }
      std::erase_if(abort.own_streams, [&](uint32_t stream) { return !ahead.streams.contains(stream); });
      if (!ahead.has_progress) abort.own_goals.clear();
    }
  }
  // Such an `abort` is always a way out, so it needs no search for fair runs.
  for (Instruction& at : service.code) at.is_avoidable &= !is_all_work(program, at.own_goals);
}

}  // namespace

bool always_fails(const Program& program, const Instruction& at) {
  return at.code == Code::kAssert &&
         known_value(program, at.value, [](uint32_t) { return std::nullopt; }) == 0;
}

void find_progress_goals(Program& program) {
  std::map<std::pair<std::string, uint32_t>, uint32_t> numbers;  // By name, or else by thread.
  for (uint32_t id = 0; id < program.threads.size(); ++id) {
    Thread& thread = program.threads[id];
    if (!thread_has(thread, Code::kProgress)) continue;
    const std::vector<bool> is_on = switched_on(program, thread);
    for (Pc pc = 0; pc < thread.code.size(); ++pc) {
      Instruction& at = thread.code[pc];
      if (at.code != Code::kProgress || !is_on[pc]) continue;
      const auto [entry, is_new] =
          numbers.try_emplace({at.text, at.text.empty() ? id : kNone}, numbers.size());
      if (is_new) program.goals.push_back({.name = at.text, .point = program.points.count++});
      at.number = entry->second;
      std::vector<uint32_t>& threads = program.goals[at.number].threads;
      if (threads.empty() || threads.back() != id) threads.push_back(id);
    }
  }
}

void exempt_endless_processes(Program& program) {
  for (Thread& thread : program.threads) {
    thread.is_service |=
        program.has_progress && !thread_has(thread, Code::kEnd) && always_loops(program, thread);
  }
}

void find_avoidable_ends(Program& program) {
  const bool excuses_aborts = can_excuse_aborts(program);
  for (uint32_t id = 0; id < program.threads.size(); ++id) {
    Thread& thread = program.threads[id];
    if (thread_has(thread, Code::kCut)) find_avoidable_assumptions(thread);
    if (excuses_aborts && thread.is_service && thread_has(thread, Code::kAbort))
      find_avoidable_aborts(program, id);
  }
}

}  // namespace ringcheck::language

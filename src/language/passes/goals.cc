// The passes that say what keeps a state from being `stuck`. docs/language.md, "Properties", has the rules.
#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "language/evaluate.h"
#include "language/passes/passes.h"
#include "language/passes/solo_graph.h"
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
      may_have_progress = may_have_progress || thread.code[pc].code == Code::kProgress;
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
  bool may_have_progress = false;  // At some length.
  std::set<uint32_t> streams;
  bool has_progress = false;
};

// Whether all that is left is to abort. If the thread waits on the way, it only clears up its send queues.
bool winds_down(const Program& program, const Thread& thread, Pc from) {
  using enum Code;
  bool works = false;
  bool waits = false;
  bool listens = false;
  walk(thread, from, [&](Pc pc) {
    const Instruction& at = thread.code[pc];
    const auto is = [&](auto... codes) { return ((at.code == codes) || ...); };
    works = works || is(kEnd, kProgress, kDeliver);
    waits = waits || may_be_kept(program, at);
    listens = listens || (is_step(at.code) && !is_fence(at.code) &&
                          !is(kAbort, kStore, kPost, kPoll, kHasCompletion, kDrained, kClose, kReset,
                              kBeginSettle, kFinishSettle));
    return !works;
  });
  return !works && !(waits && listens);
}

// A process always gives up work of its own. A service does only if it has that ahead wherever it may stay
// before it winds down.
void find_work_given_up(const Program& program, Thread& thread, const std::vector<uint32_t>& goals) {
  const std::set<int64_t> copies = copies_of_the_length(program, thread);
  std::set<Pc> with_work;
  std::set<Pc> past_progress;
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    if (!may_be_kept(program, thread.code[pc])) continue;
    const Ahead ahead(program, thread, pc, copies);
    const bool has_given_up = !program.old.clearing_up_is_idling && winds_down(program, thread, pc);
    for (const Pc end : ahead.aborts) {
      Instruction& abort = thread.code[end];
      abort.is_avoidable |= thread.is_service || !has_given_up;
      if (has_given_up) continue;
      if (with_work.insert(end).second) {
        abort.own_streams.assign(ahead.streams.begin(), ahead.streams.end());
        abort.own_goals = goals;
      }
      std::erase_if(abort.own_streams, [&](uint32_t stream) { return !ahead.streams.contains(stream); });
      if (thread.is_service && !ahead.has_progress) abort.own_goals.clear();
      if (goals.empty() || !ahead.may_have_progress) past_progress.insert(end);
    }
  }
  // A thread that can go on with its goals is not bound to give up for the sake of a stream.
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    if (!past_progress.contains(pc)) thread.code[pc].own_streams.clear();
  }
}

bool is_on_all(const Instruction& at, const std::vector<EndId>& ends) {
  return std::ranges::all_of(ends, [&](EndId end) { return std::ranges::count(at.pick.ids, end) != 0; });
}

bool leads_to(const Thread& thread, Pc from, const auto& is_target, const auto& stops) {
  bool arrives = false;
  walk(thread, from, [&](Pc pc) {
    arrives = arrives || is_target(pc);
    return !arrives && !stops(thread.code[pc]);
  });
  return arrives;
}

// Each `progress` of the thread that comes round again, but only by way of traffic on those ends.
std::set<Pc> work_that_needs(const Thread& thread, const std::vector<EndId>& ends) {
  const auto uses_them = [&](const Instruction& at) {
    return (at.code == Code::kPost || at.code == Code::kPoll || at.code == Code::kRecv) &&
           is_on_all(at, ends);
  };
  std::set<Pc> work;
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    const auto comes_round = [&](const auto& stops) {
      return leads_to(thread, thread.code[pc].next, [&](Pc other) { return other == pc; }, stops);
    };
    if (thread.code[pc].code == Code::kProgress && comes_round([](const Instruction&) { return false; }) &&
        !comes_round(uses_them))
      work.insert(pc);
  }
  return work;
}

struct Fork {
  Pc if_ok = kNone;
  Pc otherwise = kNone;
};

// The first branch after a `poll` or a `failed`, if it asks about the status and nothing else.
std::optional<Fork> test_of_status(const Program& program, const Thread& thread, const Instruction& poll) {
  std::map<uint32_t, std::optional<int64_t>> if_ok = {{poll.variable, 0}};
  const auto value_if_ok = [&](ExprId id) {
    bool is_status = true;
    for_each_part(program, id, [&](const Expr& part) {
      is_status = is_status && (part.op != Op::kVar || if_ok[part.value]);
    });
    return is_status ? known_value(program, id, [&](uint32_t variable) { return if_ok[variable]; })
                     : std::nullopt;
  };
  const Instruction* at = &thread.code[poll.next];
  for (; at->code != Code::kBranch; at = &thread.code[at->next]) {
    if (at->next == kNone || may_be_kept(program, *at)) return std::nullopt;
    if_ok[at->variable] =
        at->code == Code::kAssign && at->index == kNone ? value_if_ok(at->value) : std::nullopt;
  }
  const std::optional<int64_t> holds = value_if_ok(at->value);
  if (!holds) return std::nullopt;
  return *holds != 0 ? Fork{at->next, at->other} : Fork{at->other, at->next};
}

// A `poll` or `failed` whose status is tested at once, and the work that needs its ends.
struct Attempt {
  Pc look = kNone;
  Fork fork;
  std::set<Pc> work;

  bool succeeds(const SoloGraph::Edge& edge) const { return edge.pc == look && !edge.fails; }
  std::vector<bool> can_work(const SoloGraph& graph, const SoloGraph::EdgeTest& is_barred) const {
    return graph.can_reach([&](const auto& edge) { return work.contains(edge.pc); }, is_barred);
  }
};

// Whether an `OK` leaves each goal of the work within reach, whatever the thread's variables hold there.
bool success_would_serve(const Thread& thread, const SoloGraph& graph, const Attempt& attempt) {
  return std::ranges::all_of(attempt.work, [&](Pc done) {
    const auto serves = [&](const SoloGraph::Edge& edge) {
      return attempt.work.contains(edge.pc) && thread.code[edge.pc].number == thread.code[done].number;
    };
    const std::vector<bool> can_serve = graph.can_reach(serves, [](const auto&) { return false; });
    return std::ranges::all_of(
        graph.edges(), [&](const auto& edge) { return !attempt.succeeds(edge) || can_serve[edge.to]; });
  });
}

// If it can, an `abort` behind its failure is still a choice.
bool can_fail_for_ever(const SoloGraph& graph, const Attempt& attempt) {
  std::set<uint32_t> after_failure;
  for (const SoloGraph::Edge& edge : graph.edges()) {
    if (edge.pc == attempt.look && edge.fails) after_failure.insert(edge.to);
  }
  while (!after_failure.empty()) {
    const std::vector<bool> fails_again = graph.can_reach(
        [&](const auto& edge) { return edge.pc == attempt.look && after_failure.contains(edge.to); },
        [&](const auto& edge) { return attempt.succeeds(edge); });
    if (std::erase_if(after_failure, [&](uint32_t state) { return !fails_again[state]; }) == 0) return true;
  }
  return false;
}

// Whether the work follows in the same turn, or the request that is polled can be the work's own.
bool is_part_of_work(const Thread& thread, const Attempt& attempt) {
  const Instruction& look = thread.code[attempt.look];
  const auto chooses = [](const Instruction& at) { return at.code == Code::kChoose; };
  const auto posts = [&](const Instruction& at) {
    return at.code == Code::kPost && is_on_all(at, look.pick.ids);
  };
  return leads_to(
             thread, attempt.fork.if_ok, [&](Pc pc) { return attempt.work.contains(pc); }, chooses) ||
         (look.code == Code::kPoll && std::ranges::any_of(attempt.work, [&](Pc done) {
            return leads_to(thread, done, [&](Pc pc) { return pc == attempt.look; }, posts);
          }));
}

// Whether, at some turn, the thread could go on with other work, but needs one of `probes` to succeed for
// this.
bool revives_work(const Thread& thread, const SoloGraph& graph, const Attempt& attempt,
                  const std::vector<Attempt>& probes) {
  const auto probe_succeeds = [&](const SoloGraph::Edge& edge) {
    return std::ranges::any_of(
        probes, [&](const Attempt& probe) { return probe.succeeds(edge) && probe.work == attempt.work; });
  };
  const std::vector<bool> with = attempt.can_work(graph, [](const auto&) { return false; });
  const std::vector<bool> without = attempt.can_work(graph, probe_succeeds);
  const std::vector<bool> goes_on = graph.can_reach(
      [&](const auto& edge) { return thread.code[edge.pc].code == Code::kProgress; }, probe_succeeds);
  return std::ranges::any_of(graph.edges(), [&](const auto& edge) {
    return thread.code[edge.pc].code == Code::kChoose && goes_on[edge.from] && with[edge.from] &&
           !without[edge.from];
  });
}

// The looks that decide between some work and giving it up.
std::map<Pc, Fork> decisive_attempts(const Program& program, const Thread& thread) {
  std::vector<Attempt> attempts;
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    const Instruction& at = thread.code[pc];
    if (at.code != Code::kPoll && at.code != Code::kFailed) continue;
    if (const auto fork = test_of_status(program, thread, at))
      attempts.push_back({.look = pc, .fork = *fork, .work = work_that_needs(thread, at.pick.ids)});
  }
  std::erase_if(attempts, [](const Attempt& attempt) { return attempt.work.empty(); });
  if (attempts.empty()) return {};
  const SoloGraph graph(program, thread);
  std::map<Pc, Fork> decisive;
  std::vector<Attempt> probes;
  for (const Attempt& attempt : attempts) {
    if (!success_would_serve(thread, graph, attempt)) continue;
    if (!winds_down(program, thread, attempt.fork.otherwise) && can_fail_for_ever(graph, attempt)) continue;
    if (is_part_of_work(thread, attempt)) {
      decisive[attempt.look] = attempt.fork;
    } else if (thread.code[attempt.look].code == Code::kPoll) {
      probes.push_back(attempt);
    }
  }
  for (const Attempt& probe : probes) {
    if (revives_work(thread, graph, probe, probes)) decisive[probe.look] = probe.fork;
  }
  return decisive;
}

// By instruction: the thread can come to it, other than by giving up straight after such an attempt.
std::vector<bool> reached_unless_work_fails(const Program& program, const Thread& thread) {
  const std::map<Pc, Fork> attempts = decisive_attempts(program, thread);
  std::vector<bool> reached(thread.code.size());
  for (std::vector<Pc> starts = {0}; !starts.empty();) {
    const Pc start = starts.back();
    starts.pop_back();
    walk(thread, start, [&](Pc pc) {
      if (reached[pc]) return false;
      reached[pc] = true;
      const auto attempt = attempts.find(pc);
      if (attempt == attempts.end()) return true;
      starts.push_back(attempt->second.if_ok);
      walk(thread, attempt->second.otherwise, [&](Pc later) {
        if (thread.code[later].code != Code::kProgress && thread.code[later].code != Code::kChoose &&
            !may_be_kept(program, thread.code[later]))
          return true;
        if (!winds_down(program, thread, later)) starts.push_back(later);
        return false;
      });
      return false;
    });
  }
  return reached;
}

// Whether `stuck` asks for nothing but one goal.
bool has_one_question(const Program& program) {
  return program.goals.size() == 1 && program.streams.empty() &&
         std::ranges::all_of(program.threads, &Thread::is_service);
}

// Two sorts of `abort` with goals cannot be put off, and so need no search for fair runs. To serve the only
// goal is itself a way out. And an attempt at some work is within reach just as well if it ends in `abort`
// as if it ends in `progress`, however busy its thread is with other work.
void find_avoidable_aborts(Program& program, uint32_t id) {
  Thread& thread = program.threads[id];
  const std::vector<uint32_t> goals = goals_served(program, id, {.code = Code::kEnd});
  if (thread.is_service || !goals.empty()) find_work_given_up(program, thread, goals);
  if (goals.empty()) return;
  const std::vector<bool> is_choice = reached_unless_work_fails(program, thread);
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    Instruction& at = thread.code[pc];
    if (!at.own_goals.empty() && (has_one_question(program) || !is_choice[pc])) {
      at.is_avoidable = false;
      at.own_goals.clear();
    }
  }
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
    if (excuses_aborts && thread_has(thread, Code::kAbort)) find_avoidable_aborts(program, id);
  }
}

}  // namespace ringcheck::language

// The passes that say what keeps a state from being `stuck`. docs/language.md, "Properties", has the rules.
#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "language/evaluate.h"
#include "language/passes/chores.h"
#include "language/passes/passes.h"
#include "language/syntax/diagnostics.h"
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

// The elements of variables that decide the way through some instructions.
class TestedValues {
 public:
  TestedValues(const Program& program, const Thread& thread, const std::set<Pc>& code) : program_(program) {
    const auto add = [&](const Expr& part) {
      if (part.op == Op::kVar) tested_.emplace(part.value, part.a);
    };
    for (size_t known = SIZE_MAX; std::exchange(known, tested_.size()) != tested_.size();) {
      for (const Pc pc : code) {
        if (const Instruction& at = thread.code[pc]; at.code == Code::kBranch || are_set_by(at))
          for_each_operand(at, [&](ExprId operand) { for_each_part(program, operand, add); });
      }
    }
  }

  bool are_set_by(const Instruction& at) const {
    return std::ranges::any_of(tested_, [&](const auto& element) {
      return (element.first == at.variable && !differ(element.second, at.index)) ||
             element.first == at.id_variable || element.first == at.which_variable;
    });
  }

 private:
  bool differ(ExprId one, ExprId other) const {
    const auto is_constant = [&](ExprId id) { return id != kNone && program_.exprs[id].op == Op::kConst; };
    return is_constant(one) && is_constant(other) && program_.exprs[one].value != program_.exprs[other].value;
  }

  const Program& program_;
  std::set<std::pair<uint32_t, ExprId>> tested_;  // Each variable, and its index.
};

// The code that only an error of the look leads to, as far as the first wait, choice or `progress`. It is
// empty unless the number of errors alone decides the way through it: nothing between two of them sets what
// it tests.
std::set<Pc> counter_of_errors(const Program& program, const Thread& thread, Pc look, Pc failure) {
  const auto add_reached = [&](std::set<Pc>& found, Pc start, bool passes_look) {
    walk_past_errors(
        program, thread, start,
        [&](Pc pc) {
          found.insert(pc);
          return passes_look || pc != look;
        },
        [&](Pc each, Pc) { return each == look; });
  };
  std::set<Pc> common;
  add_reached(common, 0, true);
  std::set<Pc> handler;
  std::set<Pc> between;
  walk(thread, failure, [&](Pc pc) {
    const Instruction& at = thread.code[pc];
    if (!common.contains(pc) && at.code != Code::kProgress && at.code != Code::kChoose &&
        (!may_be_kept(program, at) || winds_down(program, thread, pc)))
      return handler.insert(pc).second;
    // An `OK` of another end can come between.
    add_reached(between, pc, thread.code[look].pick.ids.size() > 1);
    return false;
  });
  std::erase_if(handler, [&](Pc pc) { return between.contains(pc); });
  for (Pc pc = look; thread.code[pc].code != Code::kBranch; pc = thread.code[pc].next) between.insert(pc);
  const TestedValues tested(program, thread, handler);
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    const Instruction& at = thread.code[pc];
    if (tested.are_set_by(at) && (between.contains(pc) || (handler.contains(pc) && at.code != Code::kAssign)))
      return {};
  }
  return handler;
}

// Whether the protocol can bring about or clear an error that the look would see. A run may then choose.
bool errors_can_be_chosen(const Program& program, const Thread& thread, Pc look) {
  const auto is_watched = [&](EndId end) {
    return std::ranges::any_of(thread.code[look].pick.ids, [&](EndId own) { return own / 2 == end / 2; });
  };
  for (const Thread& user : program.threads) {
    for (const Instruction& at : user.code) {
      const auto breaks = [&](EndId end) {
        return is_watched(end) && may_break(at, program.queue_pair_of(end));
      };
      if (!is_on_end(at.code) || std::ranges::none_of(at.pick.ids, breaks)) continue;
      bool comes_first = &user != &thread;
      walk(user, at.next, [&](Pc pc) { return !(comes_first |= pc == look); });
      if (comes_first) return true;
    }
  }
  return false;
}

// By instruction: the thread can come to it, other than by errors that no fair run shuns and that force it
// there.
std::vector<bool> reached_unless_work_fails(const Program& program, const Thread& thread,
                                            const Attempts& attempts) {
  std::vector<bool> reached(thread.code.size());
  std::set<Pc> forced;
  const auto is_last = [&](Pc look, Pc failure) {
    if (!cannot_be_shunned(program, thread, attempts, look)) return false;
    if (errors_can_be_chosen(program, thread, look)) return false;
    if (winds_down(program, thread, failure)) return true;
    forced.merge(counter_of_errors(program, thread, look, failure));
    return false;
  };
  walk_past_errors(program, thread, 0, [&](Pc pc) { return reached[pc] = true; }, is_last);
  for (const Pc pc : forced) reached[pc] = false;
  return reached;
}

// Whether `stuck` asks for nothing but one goal.
bool has_one_question(const Program& program) {
  return program.goals.size() == 1 && program.streams.empty() &&
         std::ranges::all_of(program.threads, &Thread::is_service);
}

// Two sorts of `abort` with goals cannot be put off, and so need no search for fair runs. To serve the only
// goal is itself a way out. And no fair run shuns an attempt, so none shuns an `abort` that its failure
// forces.
void find_avoidable_aborts(Program& program, uint32_t id) {
  Thread& thread = program.threads[id];
  const std::vector<uint32_t> goals = goals_served(program, id, {.code = Code::kEnd});
  if (thread.is_service || !goals.empty()) find_work_given_up(program, thread, goals);
  for (Instruction& at : thread.code) {
    if (at.code == Code::kAbort && at.is_avoidable && !at.text.empty()) at.own_goals = {at.number};
  }
  const auto has_goals = [](const Instruction& at) { return !at.own_goals.empty(); };
  if (std::ranges::none_of(thread.code, has_goals)) return;
  const Attempts attempts = find_attempts(program, thread, goals);
  const std::vector<bool> is_choice = reached_unless_work_fails(program, thread, attempts);
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    Instruction& at = thread.code[pc];
    if (has_goals(at) && (has_one_question(program) || !is_choice[pc])) {
      at.is_avoidable = false;
      at.own_goals.clear();
    }
  }
  if (std::ranges::any_of(thread.code, has_goals)) add_chores(program, id, attempts);
}

void number_goals_given_up(Program& program) {
  for (Thread& thread : program.threads) {
    if (!thread_has(thread, Code::kAbort)) continue;
    const std::vector<bool> is_on = switched_on(program, thread);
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

// No other thread can keep it waiting for its own store buffer, but each can win the lock before it.
bool may_be_kept(const Program& program, const Instruction& at) {
  if (is_on_lock(program, at)) return at.code != Code::kStore;
  return may_stay(at) && (!is_step(at.code) || is_on_end(at.code) || at.code == Code::kFinishRevoke);
}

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
  number_goals_given_up(program);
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

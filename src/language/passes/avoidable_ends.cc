// Which ends of a run a fair run might put off for ever. docs/design/stuck.md, "Avoidable ends", has the
// rule.
#include <set>
#include <vector>

#include "language/crashes.h"
#include "language/evaluate.h"
#include "language/flow_graph.h"
#include "language/locks.h"
#include "language/passes/passes.h"
#include "language/traverse.h"

namespace ringcheck::language {
namespace {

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

bool always_fails(const Program& program, const Instruction& at) {
  return at.code == Code::kAssert &&
         known_value(program, at.value, [](uint32_t) { return std::nullopt; }) == 0;
}

// What a thread can do before its `abort` is for the runs to show. But no run comes to one behind an
// assertion that always fails, so that one need cost no reduction.
void find_avoidable_aborts(Program& program, uint32_t id) {
  Thread& thread = program.threads[id];
  const bool never_idles = program.old.processes_never_idle && !thread.is_service;
  const std::vector<uint32_t> goals = goals_served(program, id, {.code = Code::kEnd});
  if (never_idles && goals.empty()) return;
  walk(thread, 0, [&](Pc pc) {
    Instruction& at = thread.code[pc];
    if (at.code == Code::kAbort && !at.is_fair) {
      at.is_avoidable = true;
      if (!at.text.empty()) {
        at.own_goals = {at.number};
      } else if (never_idles) {
        at.own_goals = goals;
      }
    }
    return program.old.code_counts_as_written || !always_fails(program, at);
  });
}

// The ends on which another thread can end a wait of this one for a completion or for room.
std::set<EndId> ends_at_others_mercy(const Program& program, uint32_t id) {
  std::set<EndId> ends;
  // A wrong key breaks a queue pair too.
  for (EndId end = 0; !program.regions.empty() && end < program.ends(); ++end) ends.insert(end);
  for (uint32_t other = 0; other < program.threads.size(); ++other) {
    for (const Instruction& at : program.threads[other].code) {
      if (other == id || !is_on_end(at.code)) continue;
      const bool breaks = at.code == Code::kClose || at.code == Code::kReset;
      for (const EndId end : at.pick.ids) {
        if (breaks || at.code == Code::kPost || at.code == Code::kPoll) ends.insert(end);
        if (breaks) ends.insert(peer_of(end));
      }
    }
  }
  return ends;
}

// Whether only another thread, or a choice, may take its thread on from there.
bool waits_for_others(const Program& program, const Instruction& at, const std::set<EndId>& at_mercy) {
  using enum Code;
  if (at.in_guard || takes_lock(program, at)) return true;
  if (at.code == kPoll || at.code == kPost)
    return std::ranges::any_of(at.pick.ids, [&](EndId end) { return at_mercy.contains(end); });
  return std::ranges::count(std::array{kAwait, kRetry, kChoose, kRecv, kGetEvent}, at.code) != 0;
}

// By pc: it can follow such a wait, or a loop, by a way on which each instruction `passes`.
std::vector<bool> behind_idling(const Program& program, const Thread& thread, const std::set<EndId>& at_mercy,
                                const auto& passes) {
  const auto comes_round = [&](Pc round) {
    bool is_back = false;
    walk(thread, thread.code[round].next, [&](Pc pc) {
      is_back |= pc == round;
      return !is_back && passes(thread.code[pc]);
    });
    return is_back;
  };
  std::vector<bool> reached(thread.code.size());
  for (Pc source = 0; source < thread.code.size(); ++source) {
    const Instruction& at = thread.code[source];
    if (reached[source] ||
        !(waits_for_others(program, at, at_mercy) || (at.code == Code::kRound && comes_round(source))))
      continue;
    walk(thread, source, [&](Pc pc) {
      const bool goes_on = !reached[pc] && passes(thread.code[pc]);
      reached[pc] = reached[pc] || goes_on;
      return goes_on;
    });
  }
  return reached;
}

// A kLeave comes where the thread turns from idling to a stretch that leads straight to its end.
void add_leaves_to(Program& program, uint32_t id, bool has_one_goal) {
  Thread& thread = program.threads[id];
  const std::set<EndId> at_mercy = ends_at_others_mercy(program, id);
  const auto goes_on = [&](const Instruction& at) {
    return waits_for_others(program, at, at_mercy) || at.code == Code::kRound || at.code == Code::kProgress;
  };
  const auto any = [](const Instruction&) { return true; };
  const auto ends = [](const Instruction& at) { return at.code == Code::kEnd; };
  const std::vector<bool> can_go_on = goal_follows(thread, goes_on, any);
  const std::vector<bool> can_end = goal_follows(thread, ends, any);
  const auto stays = [&](Pc pc) { return can_go_on[pc] || goes_on(thread.code[pc]); };
  const std::vector<bool> is_idle = behind_idling(program, thread, at_mercy, [&](const Instruction& at) {
    return at.code != Code::kProgress || !has_one_goal;
  });
  std::set<Pc> turns;
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    if (!is_idle[pc] || !stays(pc)) continue;
    for_each_target(thread.code[pc], [&](Pc next) {
      if (!stays(next) && (can_end[next] || ends(thread.code[next]))) turns.insert(next);
    });
  }
  for (const Pc pc : turns) put_before(thread, pc, {.code = Code::kLeave, .is_avoidable = true});
}

}  // namespace

void find_avoidable_ends(Program& program) {
  const bool are_sure = program.old.code_counts_as_written && program.variant.aborts_are_sure;
  for (uint32_t id = 0; id < program.threads.size(); ++id) {
    find_avoidable_assumptions(program.threads[id]);
    if (!are_sure && !program.threads[id].may_abort.empty()) find_avoidable_aborts(program, id);
  }
}

void add_leaves(Program& program) {
  if (separate_goals(program) == 0 || program.old.ends_are_sure) return;
  for (uint32_t id = 0; id < program.threads.size(); ++id) {
    const std::vector<uint32_t> goals = goals_served(program, id, {.code = Code::kEnd});
    const auto is_its_own = [&](uint32_t goal) { return sole_thread_of(program, goal) == id; };
    if (program.threads[id].is_service && std::ranges::any_of(goals, is_its_own))
      add_leaves_to(program, id, goals.size() == 1);
  }
}

}  // namespace ringcheck::language

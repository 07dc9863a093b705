// Up to version 6 of the fabric, no line said what a thread owes, and these passes told it from the code.
// They serve only to replay the traces of those versions, whose hangs and steps depend on them.
#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "language/crashes.h"
#include "language/flow_graph.h"
#include "language/locks.h"
#include "language/passes/flow.h"
#include "language/passes/passes.h"
#include "language/passes/waits.h"
#include "language/traverse.h"

namespace ringcheck::language {
namespace {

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
  return !reachable(opened)[end_of(thread)] && std::ranges::any_of(rounds, [&](Pc pc) { return runs[pc]; });
}

void find_progress_goals(Program& program, const Program& duties) {
  std::map<std::pair<std::string, uint32_t>, uint32_t> numbers;  // By name, or else by thread.
  for (uint32_t id = 0; id < program.threads.size(); ++id) {
    Thread& thread = program.threads[id];
    if (std::ranges::count(thread.code, Code::kProgress, &Instruction::code) == 0) continue;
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
  for (Thread& thread : program.threads) {
    for (Instruction& at : thread.code) {
      if (at.code != Code::kAbort || at.text.empty()) continue;
      at.number = std::ranges::find(program.goals, at.text, &ProgressGoal::name) - program.goals.begin();
      if (at.number == program.goals.size()) at.text.clear();
    }
  }
}

void find_excused_streams(Program& program, const Program& duties) {
  if (program.crashes == 0 || program.streams.empty()) return;
  std::vector<std::set<uint32_t>> hosts(program.streams.size());
  const bool is_as_written = program.old.code_counts_as_written;
  const Program narrowed = is_as_written ? duties : with_narrow_picks(duties);
  for (uint32_t id = 0; id < duties.threads.size(); ++id) {
    const Thread& thread = narrowed.threads[id];
    Thread flow = duties.threads[id];
    if (is_as_written) take_constant_branches(duties, flow);
    const std::vector<bool> is_on = is_as_written ? reachable(flow) : switched_on(duties, flow);
    for (Pc pc = 0; pc < thread.code.size(); ++pc) {
      if (!is_on[pc] || !is_on_stream(thread.code[pc].code)) continue;
      for (const uint32_t stream : thread.code[pc].pick.ids) hosts[stream].insert(thread.host);
    }
  }
  const auto can_stay_down = [&](uint32_t host) {
    return can_crash(program, host) && !restarts(program, host);
  };
  for (uint32_t stream = 0; stream < hosts.size(); ++stream) {
    if (hosts[stream].empty() || !std::ranges::all_of(hosts[stream], can_stay_down)) continue;
    ExprId all_down = kNone;
    for (const uint32_t host : hosts[stream]) {
      program.exprs.push_back({.op = Op::kWord, .value = crash_mark_of(program, host), .range = {0, 1}});
      if (const auto mark = static_cast<ExprId>(program.exprs.size() - 1); all_down != kNone)
        program.exprs.push_back({.op = Op::kAnd, .a = all_down, .b = mark, .range = {0, 1}});
      all_down = program.exprs.size() - 1;
    }
    program.streams[stream].exemption = program.exemptions.size();
    program.exemptions.push_back({all_down});
  }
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

void infer_old_duties(Program& program, const Program& duties) {
  find_progress_goals(program, duties);
  find_fair_goals(program, "");
  find_excused_streams(program, duties);
  if (!program.old.code_counts_as_written) settle_constants(program);
  for (uint32_t id = 0; id < duties.threads.size() && program.has_progress; ++id) {
    Thread& thread = program.threads[id];
    // A `var` must neither close its way to the end, nor seem to open one to a loop.
    thread.is_service =
        thread.is_service || (is_endless(duties, duties.threads[id]) && is_endless(program, thread));
  }
}

void add_leaves(Program& program) {
  if (!program.old.infers_intent || program.old.ends_are_sure || program.goals.size() < 2) return;
  for (uint32_t id = 0; id < program.threads.size(); ++id) {
    const std::vector<uint32_t> goals = goals_served(program, id, {.code = Code::kEnd});
    const auto is_its_own = [&](uint32_t goal) { return program.goals[goal].threads.size() == 1; };
    if (program.threads[id].is_service && std::ranges::any_of(goals, is_its_own))
      add_leaves_to(program, id, goals.size() == 1);
  }
}

}  // namespace ringcheck::language

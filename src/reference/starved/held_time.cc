#include "reference/starved/held_time.h"

#include <algorithm>
#include <set>

#include "language/locks.h"
#include "language/signals.h"
#include "reference/fabric/signal_rules.h"

namespace ringcheck {
namespace {

void add_turns(const Fabric& fabric, const State& before, Step step, const std::vector<uint32_t>& holding,
               Conduct& conduct) {
  const Program& program = fabric.program();
  for (uint32_t id = 0; id < program.threads.size(); ++id) {
    const Instruction& at = fabric.instruction(before, id);
    const auto owe = [&](Pc place, bool is_paid) {
      add_duty(conduct.owes, {Duty::kTurn, id, place});
      if (is_paid) add_duty(conduct.pays, {Duty::kTurn, id, place});
    };
    const bool moves = step.kind == StepKind::kThread && step.actor == id;
    if (takes_lock(program, at) && (before.memory[fabric.address(before, id, at.word)] & kHeld) == 0)
      owe(before.threads[id].pc, moves);
    for (uint32_t arm = 0; moves && at.code == Code::kChoose && arm < at.arms.size(); ++arm) {
      if (arm_heeds(program.threads[id], at.arms[arm], holding)) owe(at.arms[arm], step.which == arm);
    }
  }
}

// Whether the thread, which is at an `any`, can get past the assumptions behind it. See
// language/passes/picks.cc.
bool can_pass_by_a_pick(const Fabric& fabric, const State& start, uint32_t thread) {
  std::set<std::pair<Pc, std::vector<int64_t>>> seen;
  for (std::vector<State> open = {start}; !open.empty();) {
    const State state = std::move(open.back());
    open.pop_back();
    std::vector<Step> steps;
    fabric.list(state, StepKind::kThread, thread, steps);
    for (const Step step : steps) {
      State next = state;
      if (!fabric.apply(next, step).ok()) continue;
      const Instruction& at = fabric.instruction(next, thread);
      if (!at.follows_pick) return true;
      if (at.code != Code::kCut &&
          seen.emplace(next.threads[thread].pc, next.threads[thread].variables).second)
        open.push_back(std::move(next));
    }
  }
  return false;
}

}  // namespace

void add_held_time(const Fabric& fabric, const State& before, Step step, Conduct& conduct) {
  const Program& program = fabric.program();
  std::vector<uint32_t> holding;
  std::vector<uint32_t> goals;
  for (const uint32_t longer : rules::watched_timers(program, before)) {
    for (const uint32_t shorter : program.timers[longer].outlasts) {
      if (!rules::holds_back(program, before, shorter, longer) || rules::is_quit(program, before, shorter))
        continue;
      holding.push_back(shorter);
      goals.push_back(goal_of_timers(program, {longer, shorter}));
    }
  }
  if (goals.empty()) return;
  add_turns(fabric, before, step, holding, conduct);
  const auto can_wait = [&](Duty duty) {
    if (duty.kind != Duty::kThread) return false;
    const Instruction& at = fabric.instruction(before, duty.actor);
    if (at.code != Code::kAny) return is_early_end(at) && !at.follows_pick;
    const auto is_its = [&](uint32_t timer) {
      return std::ranges::count(program.timers[timer].holders, duty.actor) != 0;
    };
    return at.which_variable != kNone && std::ranges::none_of(holding, is_its) &&
           !can_pass_by_a_pick(fabric, before, duty.actor);
  };
  // Only a timer may starve behind an end that waits.
  if (std::erase_if(conduct.neglects, can_wait) != 0) conduct.lacks.clear();
  conduct.lacks.insert(conduct.lacks.end(), goals.begin(), goals.end());
}

}  // namespace ringcheck

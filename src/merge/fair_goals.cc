#include "merge/fair_goals.h"

#include "language/guards.h"
#include "language/signals.h"
#include "language/traverse.h"
#include "merge/usage.h"

namespace ringcheck {

std::optional<TimerPair> timers_of_goal(const Program& program, uint32_t goal) {
  if (goal <= goal_of_finish(program)) return {};
  const uint32_t pair = goal - goal_of_timers(program, {});
  const auto timers = static_cast<uint32_t>(program.timers.size());
  return TimerPair{pair / timers, pair % timers};
}

std::vector<uint32_t> fair_goals(const Program& program) {
  std::vector<uint32_t> goals;
  for (uint32_t goal = 0; goal < program.goals.size(); ++goal) {
    if (program.goals[goal].is_fair) goals.push_back(goal);
  }
  if (must_finish(program)) goals.push_back(goal_of_finish(program));
  for (uint32_t longer = 0; has_clock(program) && longer < program.timers.size(); ++longer) {
    for (const uint32_t shorter : program.timers[longer].outlasts)
      goals.push_back(goal_of_timers(program, {longer, shorter}));
  }
  return goals;
}

std::vector<Pc> steps_of_guard(const Thread& thread, Pc arm) {
  std::vector<Pc> steps = next_steps(thread, arm, true);
  for (size_t index = 0; index < steps.size(); ++index) {
    for (const Pc later : next_steps(thread, thread.code[steps[index]].next, true))
      if (std::ranges::count(steps, later) == 0) steps.push_back(later);
  }
  return steps;
}

bool arm_heeds(const Thread& thread, Pc arm, const std::vector<uint32_t>& timers) {
  return std::ranges::any_of(steps_of_guard(thread, arm), [&](Pc pc) {
    return thread.code[pc].code == Code::kExpired && std::ranges::count(timers, thread.code[pc].number) != 0;
  });
}

bool is_move(const Thread& thread, const Instruction& at) {
  if (at.code == Code::kRetry) return false;
  bool passes = false;  // Straight on to the next guard.
  for_each_target(at, [&](Pc next) { passes |= opens_guard(thread.code[next].code); });
  return passes || (!at.in_guard && !opens_guard(at.code));
}

}  // namespace ringcheck

// Runs are finite if the points that may recur only try guards.
#include "merge/finite_runs.h"

#include <algorithm>

#include "merge/recurring_points.h"

namespace ringcheck {

bool runs_are_finite(const Plan& plan) {
  std::vector<RecurringPoints> threads;
  threads.reserve(plan.program.threads.size());
  for (uint32_t id = 0; id < plan.program.threads.size(); ++id) threads.emplace_back(plan, id);
  narrow_together(threads, plan.program.ends(),
                  [&](uint32_t id, const std::vector<bool>& is_fed) { return threads[id].narrow(is_fed); });
  // A statement is a move even in a function that a guard calls.
  const auto moves = [](uint32_t, const Instruction& at) {
    return at.code == Code::kReach || (is_step(at.code) && !tries_guard(at));
  };
  return std::ranges::none_of(threads, [&](const RecurringPoints& thread) { return thread.any_of(moves); });
}

}  // namespace ringcheck

#include "compiler/expander/finite_moves.h"

#include "compiler/pull/polling_arm.h"

namespace ringcheck::compiler {

FiniteMoves::FiniteMoves(const Plan& plan, const ActionTable& table) {
  if (!plan.seeks_only_deadlocks()) return;
  std::ranges::transform(plan.program.points.statements, std::back_inserter(statements_),
                         &Points::Statement::point);
  std::vector<std::vector<PollingArm>> arms;
  for (uint32_t thread = 0; thread < plan.program.threads.size(); ++thread)
    arms.push_back(PollingArm::all_of(plan, thread));
  for (const Action& action : table.actions) {
    const auto is_own = [&](const PollingArm& arm) {
      return action.pc == arm.choose && action.choice == arm.arm;
    };
    roles_.push_back(action.kind != ActionKind::kThread                ? Role::kFabric
                     : std::ranges::any_of(arms[action.actor], is_own) ? Role::kPollingArm
                                                                       : Role::kThread);
  }
}

}  // namespace ringcheck::compiler

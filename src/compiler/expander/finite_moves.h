// Where runs are finite, a proof need only find deadlocks, so its walks end at a thread's first move.
//
// A *move* is a step that reaches a statement. Runs are finite if threads move only finitely often in each
// run that has no fault and delivers nothing (merge/finite_runs.h). Take a quiet state that is stuck, and
// move for as long as a run from it can. That ends, in a quiet state D that is stuck too, and from which no
// run moves. Every reduction of a proof keeps such a state: a step that is sure, due or taken at once only
// tries a guard there, and so leads to another like it. So one is a rest of some stored state, but for the
// polls that this has deferred. Those commute with all else, so no walk from that rest moves other than by a
// polling arm, whose steps therefore do not count. That walk fails, and the rest is judged in full.
//
// Levels need a hang in the first state that has it, and so cannot do this. For one thread at a time.
#pragma once

#include <vector>

#include "compiler/actions/actions.h"
#include "compiler/expander/stepper.h"

namespace ringcheck::compiler {

class FiniteMoves {
 public:
  FiniteMoves(const Plan& plan, const ActionTable& table);

  // Before a walk.
  void forget(Stepper& stepper) const {
    for (const uint32_t point : statements_) stepper.coverage()[point] = 0;
  }

  // After each of its steps. Always false where the argument does not apply.
  bool has_made(Stepper& stepper, uint32_t action) const {
    if (statements_.empty() || roles_[action] == Role::kFabric) return false;
    const bool has_moved =
        roles_[action] == Role::kThread &&
        std::ranges::any_of(statements_, [&](uint32_t point) { return stepper.coverage()[point]; });
    if (roles_[action] == Role::kPollingArm) forget(stepper);
    return has_moved;
  }

 private:
  enum class Role : uint8_t { kFabric, kThread, kPollingArm };

  std::vector<uint32_t> statements_;  // Their points.
  std::vector<Role> roles_;           // By action.
};

}  // namespace ringcheck::compiler

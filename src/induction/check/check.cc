#include "induction/check/check.h"

#include "induction/check/hangs.h"
#include "induction/check/obligations.h"

namespace ringcheck::induction {
namespace {

// Gives the controls that the effect can lead to.
std::vector<Control> check_effect(Solver& solver, const Invariant& invariant, const std::string& name,
                                  const Substitution& effect, const std::vector<RecordCase>& records) {
  const auto demand = [&](bool holds) {
    if (!holds) throw Unproved(Obstacle::kAlarm, "the invariant does not hold after " + name);
  };
  std::vector<Control> targets;
  for_each_control(solver, invariant.splits, effect, [&](const Control& target) {
    const auto facts = invariant.facts.find(target);
    demand(facts != invariant.facts.end() && solver.proves(effect(facts->second.state)));
    for (const RecordCase& record : records) {
      const Solver::Assumption assumption(solver, record.premise);
      demand(solver.proves(record.effect(facts->second.views[record.view])));
    }
    targets.push_back(target);
  });
  return targets;
}

std::vector<bool> shared_views(const System& system, const Invariant& invariant) {
  std::vector<bool> is_shared(system.views.size(), true);
  for (const auto& [control, facts] : invariant.facts) {
    for (size_t view = 0; view < is_shared.size(); ++view) {
      if (facts.views[view] != invariant.facts.begin()->second.views[view]) is_shared[view] = false;
    }
  }
  return is_shared;
}

}  // namespace

void check_invariant(const System& system, const Invariant& invariant, Effort& effort) {
  Solver solver(system.length, effort);
  check_effect(solver, invariant, "the start", initial_state(system), records_at_start(system));
  const std::vector<bool> is_shared = shared_views(system, invariant);
  std::vector<Passage> passages;
  for (const auto& [control, facts] : invariant.facts) {
    const Solver::Assumption state(solver, state_with(system, invariant.splits, control, facts));
    rule_out_hazards(solver, system, facts);
    for (const Move& move : system.moves) {
      if (is_plainly_disabled(solver, move.guard)) continue;
      const Solver::Assumption guard(solver, enabled(system, facts, move.guard));
      for (Control& target : check_effect(solver, invariant, "a move of " + move.name, effect_of(move),
                                          records_after(system, facts, move, is_shared))) {
        passages.push_back({control, &move, std::move(target)});
      }
    }
    rule_out_deadlock(solver, system, facts);
  }
  rule_out_cycles(solver, system, invariant, passages);
}

}  // namespace ringcheck::induction

// The runs over which `stuck` is judged.
//
// Progress is what Outcome::progress says, an abort, or a violation of another kind. Progress towards one
// goal is alike, but by Outcome::goals. A state is stuck if it is quiet, not done, and no run without faults
// makes progress from it towards one of its open goals. In those runs nothing crosses a path that has failed,
// or a queue pair that is disconnected, since its sequence numbers need not fit.
//
// A false assumption counts as an abort, but neither counts if it is avoidable: see merge/hang_graph.h.
#pragma once

#include <algorithm>

#include "merge/hang_graph.h"
#include "reference/merged/semantics.h"

namespace ringcheck {

// The quiet state with its budgets spent and its failed paths cut. It has the same steps as `state`, less the
// faults and the crossings of those paths and of disconnected pairs, and so does each state after it. A quiet
// state has no request or packet on a failed path, so it is enough that responders hear nothing new.
inline State without_faults(const Program& program, State state) {
  state.loss = state.link_failures = state.nic_failures = state.crashes = 0;
  state.durable.clear();
  if (program.old.infers_intent) state.tally = kOldHangTally;
  state.seeks_way_out = !program.old.half_resets_help;
  for (EndState& end : state.ends) {
    end.fading = end.dying = false;
  }
  std::ranges::replace(state.failed_paths, kPathFailed, program.old.faults_pass ? kPathWorks : kPathCut);
  return state;
}

// Up to fabric 6, kAnyGoal also stood for any `progress` once nothing else was owed, and so for a lone goal.
inline std::vector<uint32_t> open_old_goals(const Fabric& fabric, const State& state) {
  const std::vector<ProgressGoal>& goals = fabric.program().goals;
  std::vector<uint32_t> open = {kAnyGoal};
  const auto stays = [&](uint32_t thread) {
    const Code at = fabric.instruction(state, thread).code;
    return at != Code::kEnd && at != Code::kLeave;
  };
  for (uint32_t goal = 0; goals.size() > 1 && goal < goals.size() && fabric.owes_nothing(state); ++goal) {
    if (std::ranges::any_of(goals[goal].threads, stays)) open.push_back(goal);
  }
  return open;
}

// Whether some end that a run can put off is no violation, with the faults that have fired.
inline bool can_be_cut(const Program& program, const State& state) {
  return std::ranges::any_of(program.threads, [&](const Thread& thread) {
    const bool may_abort = std::ranges::count(thread.may_abort, state.tally) != 0;
    return std::ranges::any_of(thread.code, [&](const Instruction& at) {
      return at.is_avoidable && (at.code == Code::kCut || may_abort);
    });
  });
}

// kAnyGoal comes first, if it is among them.
inline std::vector<uint32_t> open_goals(const Fabric& fabric, const State& state) {
  const Program& program = fabric.program();
  if (program.old.infers_intent) return open_old_goals(fabric, state);
  const bool owes_nothing = fabric.owes_nothing(state);
  std::vector<uint32_t> open;
  if (!owes_nothing) open.push_back(kAnyGoal);
  const bool asks_all = owes_nothing || (!program.goals.empty() && can_be_cut(program, state));
  for (uint32_t goal = 0; goal < program.goals.size(); ++goal) {
    if ((asks_all || program.goals[goal].is_watched) && fabric.owes_goal(state, goal)) open.push_back(goal);
  }
  return open;
}

// Whether a word has lifted the goal, or for kAnyGoal all that is owed.
inline bool is_called_off(const Fabric& fabric, const State& state, uint32_t goal) {
  return goal == kAnyGoal ? watches_duties(fabric.program()) && fabric.owes_nothing(state)
                          : fabric.program().goals[goal].is_watched && !fabric.owes_goal(state, goal);
}

inline bool is_progress(const Outcome& outcome, uint32_t goal) {
  if (outcome.cut) return stands_for(goal, outcome.goals) && (goal != kAnyGoal || outcome.progress);
  return !outcome.ok() || (goal == kAnyGoal ? outcome.progress : is_among(goal, outcome.goals));
}

// Whether the goal's only thread stands at a kLeave, which these runs take for an avoidable end.
inline bool is_left(const Fabric& fabric, const State& state, uint32_t goal) {
  if (goal == kAnyGoal) return false;
  const std::vector<uint32_t>& threads = fabric.program().goals[goal].threads;
  return threads.size() == 1 && fabric.instruction(state, threads[0]).code == Code::kLeave;
}

inline HangGraph::Deed deed_of(const Transition& transition) {
  const Step first = transition.steps[0];
  return {first.kind == StepKind::kThread ? first.actor : kNone, transition.outcome.moved,
          transition.outcome.loads_old, transition.outcome.lingers};
}

// Whether the state breaks an invariant or has a step that is progress. Until that shows, `visit` gets its
// steps, and `cut` each thread that comes to an avoidable end instead, with the step that it is at.
template <typename Visit, typename Cut>
bool any_progress(const Semantics& semantics, const State& state, uint32_t goal, const Visit& visit,
                  const Cut& cut, Observer* observer = nullptr) {
  if (semantics.fabric().broken_invariant(state)) {
    return true;
  }
  if (is_left(semantics.fabric(), state, goal)) {
    const uint32_t thread = semantics.fabric().program().goals[goal].threads[0];
    cut(thread, semantics.fabric().instruction(state, thread));
    return false;
  }
  bool progress = false;
  semantics.expand(state, observer, [&](const Transition& transition) {
    if (is_never_a_way(semantics.fabric().program(), transition.steps[0])) {
      return;
    }
    progress = progress || is_progress(transition.outcome, goal);
    if (progress) return;
    const uint32_t actor = transition.steps[0].actor;
    transition.outcome.cut ? cut(actor, semantics.fabric().instruction(state, actor)) : visit(transition);
  });
  return progress;
}

}  // namespace ringcheck

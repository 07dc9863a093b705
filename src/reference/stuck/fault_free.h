// The runs over which `stuck` is judged.
//
// Progress is what Outcome::progress says, an abort, or a violation of another kind. A state is stuck if it
// is quiet, not done, and no run without faults makes progress from it.
#pragma once

#include "reference/merged/semantics.h"

namespace ringcheck {

// The state with its budgets spent and its paths mended. It has the same steps as `state`, less the faults,
// and so does each state after it.
inline State without_faults(State state) {
  state.loss = state.link_failures = state.nic_failures = 0;
  state.failed_paths.assign(state.failed_paths.size(), 0);
  return state;
}

inline bool is_progress(const Outcome& outcome) { return !outcome.ok() || outcome.progress; }

// Whether the state breaks an invariant or has a step that is progress. Until that shows, `visit` gets its
// steps.
template <typename Visit>
bool any_progress(const Semantics& semantics, const State& state, const Visit& visit) {
  if (semantics.fabric().broken_invariant(state)) {
    return true;
  }
  bool progress = false;
  semantics.expand(state, nullptr, [&](const Transition& transition) {
    progress = progress || is_progress(transition.outcome);
    if (!progress) {
      visit(transition);
    }
  });
  return progress;
}

}  // namespace ringcheck

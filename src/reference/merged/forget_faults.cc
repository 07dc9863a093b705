// Budgets that nothing can spend any more, and the failure of a path that nothing will use.
#include <algorithm>

#include "reference/fabric/rules.h"
#include "reference/merged/forget.h"

namespace ringcheck::merged {
namespace {

bool stays_in_error(const Plan& plan, const State& state, EndId end) {
  return state.ends[end].error && !plan.usage.ends[end].resets();
}

// Whether the end has, or may yet have, a request that only a fault makes time out.
bool may_wait(const Plan& plan, const Fabric& fabric, const State& state, EndId id) {
  const EndState& end = state.ends[id];
  return !stays_in_error(plan, state, id) &&
         (end.denied || state.ends[peer_of(id)].serving || !stays_in_error(plan, state, peer_of(id))) &&
         ((!end.error && !end.requests.empty()) || may_post(plan, fabric, state, id));
}

// Whether a dead adapter has nothing to lose at the end, now or later.
bool has_placed_all(const Plan& plan, const State& state, EndId id) {
  const EndState& end = state.ends[id];
  return stays_in_error(plan, state, id) && !end.serving && end.placement.empty() && end.delayed == 0 &&
         state.ends[peer_of(id)].unexecuted.empty();
}

bool deaths_are_dead(const Plan& plan, const Fabric& fabric, const State& state) {
  for (EndId end = 0; end < state.ends.size(); ++end) {
    if (!plan.program.queue_pair_of(end).reliable &&
        !(has_placed_all(plan, state, end) && state.ends[end].requests.empty() &&
          !may_post(plan, fabric, state, end))) {
      return false;
    }
  }
  return true;
}

}  // namespace

void forget_faults(const Plan& plan, const Fabric& fabric, State& state) {
  std::vector<bool> in_use(state.failed_paths.size());
  bool times_out = false;
  bool repeats = false;
  for (EndId id = 0; id < state.ends.size(); ++id) {
    const QueuePair& queue_pair = plan.program.queue_pair_of(id);
    EndState& end = state.ends[id];
    if (!plan.usage.ends[id].resets() && end.requests.empty() &&
        !(plan.directions[id].used && may_post(plan, fabric, state, id))) {
      end.silent = end.fading = false;
    }
    end.dying = end.dying && !has_placed_all(plan, state, id);
    if (!queue_pair.reliable && plan.directions[id].used && queue_pair.is_ud()) {
      in_use[queue_pair.path] = times_out = true;  // No prospect tells whether a datagram is yet to come.
    } else if (!queue_pair.reliable && plan.directions[id].used && plan.can_fail[id]) {
      const bool waits = may_wait(plan, fabric, state, id);
      const bool sends = waits || plan.usage.resets_either_end(id) ||
                         (!state.ends[peer_of(id)].is_deaf() &&
                          !(end.in_flight.empty() && end.pieces.empty() && end.unexecuted.empty() &&
                            !rules::has_unsent_packets(end)));
      in_use[queue_pair.path] = in_use[queue_pair.path] || sends;
      times_out = times_out || (waits && state.failed_paths[queue_pair.path] == kPathWorks);
      repeats = repeats || (sends && queue_pair.is_srd());
    }
  }
  state.loss = times_out || repeats ? state.loss : 0;
  state.link_failures = times_out ? state.link_failures : 0;
  state.nic_failures = deaths_are_dead(plan, fabric, state) ? 0 : state.nic_failures;
  for (size_t path = 0; path < in_use.size(); ++path) {
    state.failed_paths[path] = in_use[path] ? state.failed_paths[path] : uint8_t{kPathWorks};
  }
}

}  // namespace ringcheck::merged

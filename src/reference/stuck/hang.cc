// A small hang is listed whole, by literal steps, so it owes nothing to merging either. Heartbeats and polls
// multiply the literal states, so a large one is confirmed by the merged steps of the reference checker.
// Those reach no more states than the fast engine's did.
//
// A replay judges the trace's last state with none of the fast engine's code. If the literal states that can
// follow fit in 16 MiB, it shows a shortest run to the hang. Otherwise it lists up to 5,000,000 states of
// small steps for each component that could have a way out other than a violation, and shows a seeded run.
// The fast engine holds fewer, so a replay can confirm every hang that it finds.
#include "reference/stuck/hang.h"

#include <algorithm>
#include <functional>

#include "base/error.h"
#include "merge/hang_graph.h"
#include "reference/stuck/fault_free.h"
#include "reference/stuck/hang_message.h"
#include "reference/stuck/hang_run.h"
#include "reference/stuck/merged_closure.h"
#include "reference/stuck/state_set.h"

namespace ringcheck {
namespace {

constexpr size_t kMostLiteralBytes = size_t{16} << 20U;
constexpr size_t kBytesPerState = 128;  // Besides its own.

// All that literal steps reach from a state, in breadth-first order.
struct LiteralClosure {
  StateSet states;
  std::vector<std::pair<uint32_t, Step>> parents;
  HangGraph graph;
  size_t bytes = 0;

  bool is_too_large() const { return bytes > kMostLiteralBytes; }

  // Gives false if it meets progress. Stops short once it is too large.
  bool fill(const Semantics& literal, State state, uint32_t goal) {
    std::string next;
    encode(state, next);
    states.insert(next);
    parents.resize(1);
    for (uint32_t node = 0; node < states.size() && !is_too_large(); ++node) {
      decode(states[node], state);
      if (is_called_off(literal.fabric(), state, goal)) graph.add_exempt(node);
      const auto add = [&](const Transition& transition) {
        if (is_too_large()) {
          return;
        }
        encode(transition.state, next);
        const auto [index, is_new] = states.insert(next);
        if (is_new) {
          parents.emplace_back(node, transition.steps[0]);
        }
        graph.add_step(node, index, deed_of(transition), transition.outcome.goals);
        bytes += 2 * sizeof(index) + (is_new ? next.size() + kBytesPerState : 0);
      };
      if (any_progress(literal, state, goal, add, std::bind_front(&HangGraph::add_cut, &graph, node))) {
        return false;
      }
    }
    return true;
  }
};

std::optional<Hang> nearest_hang(const Fabric& fabric, const LiteralClosure& closure, uint32_t goal) {
  const std::vector<bool> hanging = closure.graph.find_hang(fabric.program(), closure.states.size());
  if (hanging.empty()) {
    return std::nullopt;
  }
  HangMessage message(fabric, goal, closure.graph.abort_ahead_of(hanging));
  uint32_t nearest_quiet = kNone;
  State member;
  for (uint32_t node = 0; node < closure.states.size(); ++node) {
    if (hanging[node]) {
      decode(closure.states[node], member);
      message.add(member);
      nearest_quiet = nearest_quiet == kNone && fabric.quiet(member) ? node : nearest_quiet;
    }
  }
  ensure(nearest_quiet != kNone, "a hang has a quiet state");
  decode(closure.states[nearest_quiet], member);
  Hang hang{.violation = message.violation(member)};
  for (uint32_t node = nearest_quiet; node != 0; node = closure.parents[node].first) {
    hang.continuation.push_back(closure.parents[node].second);
  }
  std::ranges::reverse(hang.continuation);
  return hang;
}

// A random run would be cut, so the words for a large hang are those for its first state.
Hang hang_beside_cuts(const Fabric& fabric, const State& start, uint32_t goal, Location shunned) {
  HangMessage message(fabric, goal, shunned);
  message.add(start);
  return Hang{.violation = message.violation(start)};
}

// A run from a state that is stuck can come to where the goal is no longer owed, which shows nothing.
bool ends_exempt(const Hang& hang, const Fabric& fabric, State state) {
  if (!watches_duties(fabric.program())) return false;
  for (const Step step : hang.continuation) fabric.apply(state, step);
  return is_called_off(fabric, state, hang.violation.goal);
}

Hang hang_ahead_of_exemption(const Fabric& fabric, const State& start, uint32_t goal) {
  HangMessage message(fabric, goal);
  message.add_passing(start);
  return Hang{.violation = message.violation(start)};
}

std::optional<Hang> hang_short_of(uint32_t goal, const Fabric& fabric, const State& start,
                                  std::string_view told) {
  const std::unique_ptr<Semantics> literal = literal_semantics(fabric.program());
  LiteralClosure closure;
  if (!closure.fill(*literal, start, goal)) {
    return std::nullopt;
  }
  if (!closure.is_too_large()) {
    return nearest_hang(fabric, closure, goal);
  }
  if (!told.empty()) {
    std::optional<Hang> hang = run_into_hang(literal->fabric(), start, goal, 0);
    if (hang && hang->violation.message == told) return hang;
  }
  const std::optional<Hopelessness> stuck = confirm_stuck(fabric.program(), start, goal);
  if (!stuck) return std::nullopt;
  return stuck->can_be_cut ? hang_beside_cuts(fabric, start, goal, stuck->shunned)
                           : run_into_hang(literal->fabric(), start, goal, stuck->distance);
}

}  // namespace

std::optional<Hang> find_hang(const Fabric& fabric, const State& state, std::string_view told) {
  if (fabric.done(state) || !fabric.quiet(state)) {
    return std::nullopt;
  }
  const State start = without_faults(fabric.program(), state);
  for (const uint32_t goal : open_goals(fabric, start)) {
    if (std::optional<Hang> hang = hang_short_of(goal, fabric, start, told))
      return ends_exempt(*hang, fabric, start) ? hang_ahead_of_exemption(fabric, start, goal) : *hang;
  }
  return std::nullopt;
}

}  // namespace ringcheck

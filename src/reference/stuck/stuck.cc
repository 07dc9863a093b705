#include "reference/stuck/stuck.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"
#include "reference/stuck/hang_message.h"

namespace ringcheck {
namespace {

// Takes each step of a state that is no fault.
class FaultFreeSteps {
 public:
  explicit FaultFreeSteps(const Fabric& fabric) : fabric_(fabric) {}

  // Passes each step and the bytes of its successor to `visit`, threads' steps last. Stops, and returns true,
  // at progress or when `visit` returns true.
  template <typename Visit>
  bool any_progress(std::string_view bytes, const Visit& visit) {
    decode(bytes, state_);
    if (fabric_.broken_invariant(state_)) {
      return true;
    }
    steps_.clear();
    fabric_.list_all(state_, steps_);
    return std::any_of(steps_.rbegin(), steps_.rend(), [&](Step step) {
      if (is_fault(step.kind)) {
        return false;
      }
      next_ = state_;
      if (const Outcome outcome = fabric_.apply(next_, step); !outcome.ok() || outcome.progress) {
        return true;
      }
      encode(next_, bytes_);
      return visit(step, std::string_view(bytes_));
    });
  }

 private:
  const Fabric& fabric_;
  State state_;
  State next_;
  std::vector<Step> steps_;
  std::string bytes_;
};

using Edges = std::vector<std::vector<uint32_t>>;

// Marks all that `root` leads to.
void mark_from(uint32_t root, const Edges& edges, std::vector<bool>& marked) {
  marked[root] = true;
  for (std::vector<uint32_t> work = {root}; !work.empty();) {
    const uint32_t node = work.back();
    work.pop_back();
    for (const uint32_t next : edges[node]) {
      if (!marked[next]) {
        marked[next] = true;
        work.push_back(next);
      }
    }
  }
}

// Some strongly connected set of nodes that no edge leaves. Mark all that reaches a node, for each node not
// yet marked. Whatever the last such node reaches was unmarked until then, so it reaches that node in turn.
std::vector<bool> closed_component(const Edges& successors) {
  Edges predecessors(successors.size());
  for (uint32_t node = 0; node < successors.size(); ++node) {
    for (const uint32_t next : successors[node]) {
      predecessors[next].push_back(node);
    }
  }
  std::vector<bool> marked(successors.size());
  uint32_t last = 0;
  for (uint32_t node = successors.size(); node-- > 0;) {
    if (!marked[node]) {
      mark_from(last = node, predecessors, marked);
    }
  }
  std::vector<bool> component(successors.size());
  mark_from(last, successors, component);
  return component;
}

}  // namespace

ProgressSearch::Answer ProgressSearch::from(const State& start) {
  std::string bytes;
  encode(start, bytes);
  if (hopeful_.contains(bytes)) {
    return kPossible;
  }
  StateSet seen;
  seen.insert(bytes);
  std::vector<uint32_t> parents = {kNone};
  FaultFreeSteps steps(fabric_);
  for (std::vector<uint32_t> stack = {0}; !stack.empty();) {
    const uint32_t node = stack.back();
    stack.pop_back();
    const bool possible = steps.any_progress(seen[node], [&](Step /*step*/, std::string_view next) {
      if (const auto [index, is_new] = seen.insert(next); is_new) {
        parents.push_back(node);
        stack.push_back(index);
      }
      return hopeful_.contains(next);
    });
    if (possible) {
      for (uint32_t on_path = node; on_path != kNone; on_path = parents[on_path]) {
        hopeful_.insert(seen[on_path]);
      }
      return kPossible;
    }
    if (seen.size() > max_states_) {
      return kUndecided;
    }
  }
  return kImpossible;
}

std::optional<Hang> find_hang(const Fabric& fabric, const State& state) {
  if (fabric.done(state) || !fabric.quiet(state)) {
    return std::nullopt;
  }
  std::string bytes;
  encode(state, bytes);
  StateSet seen;
  seen.insert(bytes);
  std::vector<std::pair<uint32_t, Step>> parents(1);
  Edges successors;
  FaultFreeSteps steps(fabric);
  for (uint32_t node = 0; node < seen.size(); ++node) {
    successors.emplace_back();
    const bool possible = steps.any_progress(seen[node], [&](Step step, std::string_view next) {
      const auto [index, is_new] = seen.insert(next);
      if (is_new) {
        parents.emplace_back(node, step);
      }
      successors[node].push_back(index);
      return false;
    });
    if (possible) {
      return std::nullopt;
    }
    if (seen.size() > kMaxHangStates) {
      throw InputError(
          fmt::format("it takes more than {} states to tell whether the run is stuck", kMaxHangStates));
    }
  }

  const std::vector<bool> hanging = closed_component(successors);
  HangMessage message(fabric);
  uint32_t nearest_quiet = kNone;
  State member;
  for (uint32_t node = 0; node < seen.size(); ++node) {
    if (hanging[node]) {
      decode(seen[node], member);
      message.add(member);
      nearest_quiet = nearest_quiet == kNone && fabric.quiet(member) ? node : nearest_quiet;
    }
  }
  ensure(nearest_quiet != kNone, "the fabric's own steps lead to a quiet state");
  decode(seen[nearest_quiet], member);
  Hang hang{.violation = message.violation(member)};
  for (uint32_t node = nearest_quiet; node != 0; node = parents[node].first) {
    hang.continuation.push_back(parents[node].second);
  }
  std::ranges::reverse(hang.continuation);
  return hang;
}

}  // namespace ringcheck

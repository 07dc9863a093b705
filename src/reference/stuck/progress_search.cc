#include "reference/stuck/progress_search.h"

#include <algorithm>
#include <functional>

#include "merge/hang_graph.h"
#include "reference/stuck/fault_free.h"

namespace ringcheck {

ProgressSearch::Answer ProgressSearch::from(const State& start, uint64_t max_states) {
  Answer worst = kPossible;
  for (const uint32_t goal : open_goals(semantics_.fabric(), start)) {
    const Answer answer = towards(goal, start, max_states);
    if (answer == kImpossible) return answer;
    if (answer == kUndecided) worst = answer;
  }
  return worst;
}

ProgressSearch::Answer ProgressSearch::towards(uint32_t goal, const State& start, uint64_t max_states) {
  StateSet& hopeful = hopeful_[goal];
  StateSet seen;
  std::vector<uint32_t> parents;
  std::vector<std::pair<uint32_t, std::string>> stack;
  uint32_t node = kNone;
  std::string key;
  bool possible = false;
  HangGraph graph;
  const auto push = [&](const State& state, const HangGraph::Deed& deed, const Outcome& outcome) {
    semantics_.key(state, key);
    possible = possible || hopeful.contains(key);
    if (possible || seen.size() > max_states) {
      return;
    }
    const auto [index, is_new] = seen.insert(key);
    if (is_new) {
      encode(state, stack.emplace_back(parents.size(), "").second);
      parents.push_back(node);
      if (has_cuts_ && is_called_off(semantics_.fabric(), state, goal)) graph.add_exempt(index);
    }
    if (node != kNone && has_cuts_) {
      graph.add_step(node, index, deed, outcome.goals);
    }
  };
  State state = without_faults(semantics_.fabric().program(), start);
  for (push(state, {}, {}); !possible && !stack.empty();) {
    node = stack.back().first;
    decode(stack.back().second, state);
    stack.pop_back();
    const size_t before = stack.size();
    possible = any_progress(
                   semantics_, state, goal,
                   [&](const Transition& step) { push(step.state, deed_of(step), step.outcome); },
                   std::bind_front(&HangGraph::add_cut, &graph, node)) ||
               possible;
    if (!possible && seen.size() > max_states) {
      return kUndecided;
    }
    std::reverse(stack.begin() + before, stack.end());  // Threads' steps come first.
  }
  for (; possible && node != kNone; node = parents[node]) {
    hopeful.insert(seen[node]);
  }
  return possible || (graph.has_cuts() && graph.find_hang(semantics_.fabric().program(), seen.size()).empty())
             ? kPossible
             : kImpossible;
}

}  // namespace ringcheck

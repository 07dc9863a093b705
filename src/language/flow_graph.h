// What can come before and after what in a thread's code.
#pragma once

#include <vector>

#include "language/traverse.h"

namespace ringcheck {

// By pc: the instructions that it can follow.
inline std::vector<std::vector<Pc>> predecessors(const Thread& thread) {
  std::vector<std::vector<Pc>> before(thread.code.size());
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    for_each_target(thread.code[pc], [&](Pc next) { before[next].push_back(pc); });
  }
  return before;
}

// By pc: that instruction can come after one of `starts`, by edges that each `passes(from, to)`.
template <typename Passes>
std::vector<bool> reached_from(const Thread& thread, const std::vector<bool>& starts, Passes passes) {
  std::vector<Pc> work;
  for (Pc pc = 0; pc < starts.size(); ++pc) {
    if (starts[pc]) {
      work.push_back(pc);
    }
  }
  std::vector<bool> reached(thread.code.size());
  for (size_t done = 0; done < work.size(); ++done) {
    const Pc pc = work[done];
    for_each_target(thread.code[pc], [&](Pc next) {
      if (!reached[next] && passes(pc, next)) {
        reached[next] = true;
        work.push_back(next);
      }
    });
  }
  return reached;
}

// By pc: an instruction that `is_goal` can come after that one, which `passes`, as do all between them.
template <typename IsGoal, typename Passes>
std::vector<bool> goal_follows(const Thread& thread, IsGoal is_goal, Passes passes) {
  const std::vector<std::vector<Pc>> before = predecessors(thread);
  std::vector<Pc> work;
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    if (is_goal(thread.code[pc])) {
      work.push_back(pc);
    }
  }
  std::vector<bool> follows(thread.code.size());
  for (size_t done = 0; done < work.size(); ++done) {
    for (const Pc pc : before[work[done]]) {
      if (!follows[pc] && passes(thread.code[pc])) {
        follows[pc] = true;
        work.push_back(pc);
      }
    }
  }
  return follows;
}

// Marks all that follows the marked steps, or all that leads to them, but not across a step that `stops`.
inline void spread(const Thread& thread, bool forwards, Guards stops, std::vector<bool>& marked) {
  std::vector<std::vector<Pc>> neighbours(marked.size());
  std::vector<Pc> work;
  for (Pc pc = 0; pc < marked.size(); ++pc) {
    for_each_target(thread.code[pc],
                    [&](Pc next) { neighbours[forwards ? pc : next].push_back(forwards ? next : pc); });
    marked[pc] = marked[pc] && !needs(thread.code[pc].code, stops);
    if (marked[pc]) {
      work.push_back(pc);
    }
  }
  for (size_t done = 0; done < work.size(); ++done) {
    for (const Pc pc : neighbours[work[done]]) {
      if (!marked[pc] && !needs(thread.code[pc].code, stops)) {
        marked[pc] = true;
        work.push_back(pc);
      }
    }
  }
}

}  // namespace ringcheck

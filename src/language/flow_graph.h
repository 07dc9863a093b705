// A thread's code, read backwards.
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

}  // namespace ringcheck

// Splits a variant into parts that cannot affect each other. If each part is safe, so is the variant.
#pragma once

#include <vector>

#include "merge/plan.h"

namespace ringcheck {

struct Parts {
  // Each keeps all the queue pairs, memory, faults and coverage points. The other parts' threads end at once,
  // and their streams are empty. There are none if the variant does not split.
  std::vector<Program> programs;
  std::vector<uint32_t> part_of_thread;  // An index into `programs`.
  std::vector<uint32_t> shared_pairs;    // The queue pairs on which several parts post.
  // By part, where a service's `abort` may be put off and one part's link failure can cut another off: the
  // part, with a send of the others on each path that they share with it. Otherwise it is empty.
  std::vector<Program> exposed;

  // Counts through `programs`, and then through `exposed`.
  const Program& at(uint32_t index) const {
    return index < programs.size() ? programs[index] : exposed.at(index - programs.size());
  }
};

Parts independent_parts(const Program& program);

// Threads that no others can affect in a run without faults from a quiet state, except by making them wait
// for the fabric. So such a state is stuck if it is so for each team, while the others stand still.
struct Team {
  std::vector<bool> has_thread;
  uint32_t goal = kAnyGoal;  // Towards which it is searched.
  bool has_work = false;     // Otherwise only a violation could be its way out of a hang.
};

// At least one. Those of the goal's own threads come first, and then the others with work.
std::vector<Team> find_teams(const Plan& plan, uint32_t goal);

}  // namespace ringcheck

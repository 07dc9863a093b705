// Decides `stuck` exactly, by a depth-first search for progress.
#pragma once

#include <map>

#include "reference/merged/semantics.h"
#include "reference/stuck/state_set.h"

namespace ringcheck {

// Remembers states that can make progress, so that later questions stop at them. Not thread-safe.
class ProgressSearch {
 public:
  enum Answer : uint8_t { kPossible, kImpossible, kUndecided };

  explicit ProgressSearch(const Semantics& semantics)
      : semantics_(semantics), has_cuts_(has_avoidable_end(semantics.fabric().program())) {}

  // `start` is any quiet state that literal steps reach.
  Answer from(const State& start, uint64_t max_states);
  Answer towards(uint32_t goal, const State& start, uint64_t max_states);  // Only that one.

 private:
  const Semantics& semantics_;
  bool has_cuts_;
  std::map<uint32_t, StateSet> hopeful_;  // Keys, by goal.
};

}  // namespace ringcheck

// The property `stuck`, decided exactly, over literal steps.
//
// Progress is what Outcome::progress says, an abort, or a violation of another kind. A state is
// stuck if it is quiet, not done, and no run without faults makes progress from it.
#pragma once

#include <optional>
#include <vector>

#include "reference/fabric/fabric.h"
#include "reference/stuck/state_set.h"

namespace ringcheck {

// Remembers states that can make progress, so that later questions stop at them. Not thread-safe.
class ProgressSearch {
 public:
  enum Answer : uint8_t { kPossible, kImpossible, kUndecided };

  // One question may visit `max_states` states.
  ProgressSearch(const Fabric& fabric, uint64_t max_states) : fabric_(fabric), max_states_(max_states) {}

  Answer from(const State& start);

 private:
  const Fabric& fabric_;
  uint64_t max_states_;
  StateSet hopeful_;
};

// Threads may go on for a while after progress has become impossible. The hang itself is a set of states that
// no step leaves: one state for a deadlock, and more when threads poll or a heartbeat runs.
struct Hang {
  std::vector<Step> continuation;  // From the stuck state to a quiet state of the hang.
  Violation violation;             // Says what each thread waits for there, and names the bounds that block.
};

inline constexpr uint32_t kMaxHangStates = 5'000'000;

// Nothing if the state is not stuck. Throws InputError if it takes more than kMaxHangStates to tell.
std::optional<Hang> find_hang(const Fabric& fabric, const State& state);

}  // namespace ringcheck

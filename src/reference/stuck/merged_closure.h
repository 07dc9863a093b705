// Visits all that can follow a state without faults, by merged steps, to show that none of it is progress.
#pragma once

#include <optional>

#include "reference/fabric/fabric.h"

namespace ringcheck {

// More than one search of the fast engine can hold, whatever the size of its states.
inline constexpr uint32_t kMaxHangStates = 5'000'000;

struct Hopelessness {
  uint64_t distance = 0;    // The number of literal steps to the farthest state.
  bool can_be_cut = false;  // Some run comes to an avoidable end.
  Location shunned = {};    // As HangGraph::abort_ahead_of() gives it.
};

// Nothing if the state is not cut off from the goal. `start` has no faults left. Throws InputError past
// kMaxHangStates. Thread-safe.
std::optional<Hopelessness> confirm_stuck(const Program& program, const State& start, uint32_t goal,
                                          Observer* observer = nullptr);

}  // namespace ringcheck

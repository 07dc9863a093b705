// Compares pulled steps with small ones, from every state that small ones reach.
#pragma once

#include <cstdint>

#include "compiler/model.h"

namespace ringcheck {

enum class Compared : uint8_t { kAll, kTooLarge, kUndecided };

// From each state, both must be able to reach the same kinds of violation, `stuck` above all, and the same
// states of the threads. Throws std::logic_error if they cannot.
Compared compare_futures(const Model& model, uint64_t max_states);

struct PulledRules {
  bool deferred_polls = false;
  bool outrun_values = false;
};

// Those that apply in one of the first states of small steps.
PulledRules pulled_rules_reached(const Model& model);

}  // namespace ringcheck

// The search for `starved`: it lists a variant's literal states and steps, and looks among them for a fair
// cycle that lacks a fair goal. See docs/design/methods.md. Thread-safe.
#pragma once

#include <span>

#include "base/step_id.h"
#include "merge/reductions.h"
#include "reference/trace/trace.h"

namespace ringcheck {

struct CycleOutcome {
  std::optional<Trace> trace;
  bool saw_all = false;  // If so and there is no trace, no goal starves.
  uint64_t states = 0;
  std::vector<bool> reached;  // A flag for each of Program::points.
};

// Any other violation only ends its run. Throws InputError if a step passes a limit of the language.
// `max_bytes` bounds a count of its states' bytes and its steps, which is the same on every machine.
CycleOutcome search_cycles(const Program& program, Reductions reductions, uint64_t max_states,
                           uint64_t max_bytes = UINT64_MAX);

// Looks only among the literal states that these merged steps pass, and those in which a thread has picked an
// arm in one of them. The cycle is taken again and again.
std::optional<Trace> search_cycles_along(const Program& program, Reductions reductions,
                                         std::span<const StepId> path, std::span<const StepId> cycle);

}  // namespace ringcheck

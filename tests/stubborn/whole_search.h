// A plain breadth-first search of a model, on one thread, that keeps whole states.
#pragma once

#include <set>

#include "compiler/model.h"

namespace ringcheck {

struct WholeSearchOptions {
  uint64_t max_states = UINT64_MAX;
  // Notes `dead_ends`, and goes on past violations to the end.
  bool thorough = false;
  size_t batch = 256;
  std::span<const uint64_t> from;  // In place of the initial state.
};

struct WholeSearch {
  WholeSearch(const Model& model, const WholeSearchOptions& options);

  bool finished = true;  // It saw every state, and decided each search for progress.
  uint64_t states = 0;
  uint64_t depth = 0;
  std::optional<ViolationKind> violation;  // The first that it met.
  std::vector<StepId> path;                // To that.
  std::vector<uint8_t> coverage;
  std::vector<uint64_t> records;              // Of all its states.
  std::set<std::vector<uint64_t>> dead_ends;  // The states in which only faults are enabled.
};

}  // namespace ringcheck

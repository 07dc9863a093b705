// What is kept of a short search: how the parts of a state vary within a level, and a few states on
// which to try out a pruning order.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <vector>

#include "compiler/model.h"

namespace ringcheck::shard {

// Told of each call of an expander, with its Expansion::work. It may throw, to end the search.
using OnWork = std::function<void(uint64_t work)>;

// A bit for each part. A part is a component, or several if the model has more than 64.
using PartSet = uint64_t;

struct LevelSample {
  size_t width = 0;                           // Of the whole level.
  std::vector<std::vector<uint64_t>> hashes;  // For each part, a hash of it in each sampled state.
};

struct Widening {
  LevelSample wide;    // The widest level that a search reached.
  LevelSample narrow;  // One on the way to it.
};

struct StateSample {
  std::vector<std::vector<uint64_t>> masks;  // Of each part.
  Widening deep;                             // From states in the middle of a run,
  Widening early;                            // and from the initial state.
  std::vector<uint64_t> trial_states;        // Some of `deep.wide`, one after another.
  std::vector<uint64_t> trial_parents;  // The records of the level before that have a step to one of them.

  std::vector<uint64_t> mask_of(PartSet parts) const;
  PartSet changed_parts(const uint64_t* from, const uint64_t* to) const;
};

// A function of the model alone. Thread-safe.
StateSample take_state_sample(const Model& model, const OnWork& on_work);

}  // namespace ringcheck::shard

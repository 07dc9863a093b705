// What the pilot learns from a short search: how the parts of a state vary within a level, and which parts
// the steps into a state change.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "compiler/model.h"

namespace ringcheck::shard {

// A bit for each part. A part is a component, or several if the model has more than 64.
using PartSet = uint64_t;

struct LevelSample {
  size_t width = 0;                           // Of the whole level.
  std::vector<std::vector<uint64_t>> hashes;  // For each part, a hash of it in each sampled state.
};

// Steps into one state, of which pruning will leave one, as the sets of parts that they change.
struct Rivals {
  std::vector<PartSet> steps;
  double per_state = 0;  // How often just these sets occur.
};

struct PilotSample {
  std::vector<std::vector<uint64_t>> masks;  // Of each part.
  LevelSample wide;                          // The widest level that was reached.
  LevelSample narrow;                        // One on the way to it.
  std::vector<Rivals> rivals;                // Of the steps into `wide`.
};

// A function of the model alone. Thread-safe.
PilotSample take_pilot_sample(const Model& model);

}  // namespace ringcheck::shard

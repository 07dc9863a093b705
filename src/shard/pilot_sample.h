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

// So many sampled states are entered by steps that change just these sets of parts.
struct Entrances {
  std::vector<PartSet> steps;
  size_t states = 0;
};

struct PilotSample {
  std::vector<std::vector<uint64_t>> masks;  // Of each part.
  LevelSample wide;                          // The widest level that was reached.
  LevelSample narrow;                        // One on the way to it.
  std::vector<Entrances> entrances;          // Into `wide`. Empty if that is level 0.
};

// A function of the model alone. Thread-safe.
PilotSample take_pilot_sample(const Model& model);

}  // namespace ringcheck::shard

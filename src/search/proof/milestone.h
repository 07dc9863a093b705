// What a scout is told, and what it passes on to others.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "shard/tally.h"

namespace ringcheck::search {

// The values of progress from `low` to before `high`.
struct Values {
  uint64_t low = 0;
  uint64_t high = 0;

  bool operator==(const Values&) const = default;
};

// States, and their tally as they were made, so that none can change unseen while it waits or travels.
struct States {
  std::vector<uint64_t> records;
  Tally tally;
};

// Where one of a scout's runs has come to.
struct Run {
  States state;
  uint64_t barren = 0;  // A bit for each stream on which it last failed to deliver.
};

// The first state of each run that has at least so much progress. Scouts go on from each other's.
struct Milestone {
  uint64_t progress = 0;
  std::vector<Run> runs;
};

struct Aim {
  Values values;
  uint64_t states = 0;  // About how many to expand for its seeds.
  std::optional<Milestone> milestone;
};

}  // namespace ringcheck::search

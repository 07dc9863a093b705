#pragma once

#include <cstdint>

#include "shard/store/level_states.h"
#include "shard/store/visited_set.h"

namespace ringcheck::shard {

struct Partition {
  Partition(uint32_t number, Arena& arena, PageFile& file, size_t state_words)
      : number(number), found(arena, file, state_words), visited(arena), frontier(arena, file, state_words) {}

  uint32_t number;

  // The open level. Exactly the states of `found` have been added to `visited` in it.
  uint64_t expanded = 0;
  uint64_t probes = 0;
  LevelStates found;

  VisitedSet visited;
  LevelStates frontier;
};

}  // namespace ringcheck::shard

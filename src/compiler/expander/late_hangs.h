// How a search notes a state at which a hang may show late, and what follows from that. In a search with
// every step, each eager delivery on the way to the state is one more step. Thread-safe.
//
// A post that joins the step before it passes a quiet state, and it takes further steps to reach the next if
// a property reads the word, or the queue pair is not pulled. And under `cpu = arm`, the reductions leave a
// thread more old values than some runs have, so a state is stuck only once a load has ended them. The search
// notes such a state if it finds no way out without old values. That casts no doubt if its level and its
// eager deliveries, rounded down to 1, 2, 4, 8 or 16, add up to the violation's depth.
#pragma once

#include <algorithm>
#include <bit>
#include <span>

#include "language/program.h"

namespace ringcheck {

// The points tell only the bit_floor() of `eager_deliveries`, and fewer reach all that more do.
inline void note_late_hang(std::span<uint8_t> coverage, uint64_t eager_deliveries) {
  coverage[Points::kHangMayShowLate] = 1;
  for (uint32_t point = Points::kHangMayShowMuchLater + std::bit_width(eager_deliveries);
       point < Points::kAborted; ++point)
    coverage[point] = 1;
}

// No such hang is less deep in a search with every step. The arguments are as in SearchOutcome.
inline uint32_t least_depth_of_late_hang(std::span<const uint8_t> coverage,
                                         std::span<const uint32_t> first_levels) {
  uint32_t least = UINT32_MAX;
  uint32_t deliveries = 0;
  const auto take = [&](uint32_t point) {
    if (point < coverage.size() && coverage[point] != 0)
      least = std::min(least, (point < first_levels.size() ? first_levels[point] : 0) + deliveries);
    deliveries = std::max(1U, 2 * deliveries);
  };
  for (uint32_t point = Points::kHangMayShowMuchLater; point < Points::kAborted; ++point) take(point);
  take(Points::kHangMayShowLate);
  return least;
}

}  // namespace ringcheck

// What every worker tells every coordinator once a second, whoever schedules.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/cluster_file.h"

namespace ringcheck::fleet {

// By coordinator: its tethers up to this number have ended (coordinator/gate/tether.h).
using TetherEnds = std::array<int64_t, kCoordinatorCount>;

inline void learn(TetherEnds& known, const TetherEnds& told) {
  for (size_t i = 0; i < known.size(); ++i) known.at(i) = std::max(known.at(i), told.at(i));
}

struct Testimony {
  uint32_t folder = 0;     // A hash that outlasts a restart.
  uint32_t process = 0;    // Random.
  TetherEnds ended{};      // All that this process has been told.
  bool is_orphan = false;  // It has long heard this coordinator, and no scheduler.
};

}  // namespace ringcheck::fleet

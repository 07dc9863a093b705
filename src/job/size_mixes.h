// The mixes of sizes that a job has yet to search, for the default bounds that a thread can see.
//
// A search speaks for every mix that differs only by more room in queues that it never found full. Each other
// mix above it has more room in a first of the full ones. So there is one successor for each of those, in
// which that one has a further place, and those before it grow no more. That covers each mix from the
// defaults up just once. Not thread-safe.
#pragma once

#include <string>
#include <vector>

#include "report/verdict.h"

namespace ringcheck {

struct SizeMixes {
  struct Mix {
    Bounds sizes;                    // Those above their defaults.
    std::vector<std::string> fixed;  // Those that other mixes give more room.
  };

  Mix now;
  std::vector<Mix> due;  // The smallest first.
  uint32_t listed = 1;

  // Of the queues that a safe search found full, leaves those that this mix must follow up.
  void drop_fixed(Bounds& full) const;
  // Lists a successor for each of those. False if the mixes are then too many.
  bool follow(const Bounds& full);
  // Puts the sizes of the next mix in the place of this one's. One must be due.
  void move_on(Bounds& raised);
};

}  // namespace ringcheck

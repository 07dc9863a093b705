// Finds the *credits*: words that only grow, and of which threads only wait for enough. Placing one can only
// open a guard, so a proof does it at once. compiler/pull/early_credits.h has the argument. Immutable once
// built.
#pragma once

#include "merge/dead/lookup.h"

namespace ringcheck {

struct Plan;

struct Credits {
  // A thread that can tell more of an array than whether it has enough.
  struct Teller {
    uint32_t thread = 0;
    std::vector<Lookup> may_yet_tell;  // By pc. An entry is 0 only if no run from there has such a load.
  };

  explicit Credits(const Plan& plan);

  std::vector<EndId> ends;   // That write some, and are sure to place what they have accepted.
  std::vector<bool> arrays;  // Each holds credits once none of its tellers may yet tell.
  std::vector<std::vector<Teller>> tellers;  // By array.
};

}  // namespace ringcheck

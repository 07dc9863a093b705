// What a thread does with an end that it has closed: whether it drains it, or counts on it still to work.
#pragma once

#include <vector>

#include "language/program.h"

namespace ringcheck::language {

// Each is by pc.
struct UsesOfClosedEnds {
  std::vector<bool> drains;  // A poll or a test that expects the error of the `close`.
  std::vector<bool> reuses;  // A post that is no mere marker for a drain to wait for.
};

UsesOfClosedEnds find_uses_of_closed_ends(const Program& program, const Thread& thread);

}  // namespace ringcheck::language

// Holds a search with stubborn sets against one that takes every step, and against literal steps.
//
// They must agree on the verdict and on every state in which only faults are left, and a violation must
// replay. If the variant is safe, they must agree on each coverage point that the reduction claims to know. A
// second reduced search, in other batches, must give the same states.
#pragma once

#include <string>

#include "language/program.h"

namespace ringcheck {

struct StubbornComparison {
  std::string disagreement;  // Empty if there is none.
  bool reduces = false;      // The variant uses nothing that turns stubborn sets off.
  bool judged = false;       // The full search found a violation or ended within the limit.
  bool safe = false;
  uint64_t full_states = 0;
  uint64_t reduced_states = 0;
};

StubbornComparison compare_stubborn(const Program& program, uint64_t max_states, bool keep_covers);

}  // namespace ringcheck

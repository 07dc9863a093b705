// Holds the engines against each other on one variant.
//
// The literal steps are the judge. Merged steps must give the same verdict, reach the same statements and
// situations, and with no eager thread steps reach the same kinds of violation. Native code must then give
// the merged steps' count in every level, before and after it is optimised. All that is done with every
// reduction, and then with a set of them switched off, which is drawn from the variant's text.
#pragma once

#include <cstdint>
#include <string>

#include "differential/pulled.h"
#include "language/program.h"

namespace ringcheck {

// Whether there were hasty searches. An undecided one gives no verdict to compare.
enum class Haste : uint8_t { kNone, kDecided, kUndecided };

struct Comparison {
  std::string disagreement;  // Empty if there is none.
  bool judged = false;       // The literal search ended within the limit.
  bool safe = false;
  uint64_t literal_states = 0;
  uint64_t merged_states = 0;
  PulledRules reached;
  Haste haste = Haste::kNone;
};

Comparison compare_engines(const Program& program, uint64_t max_states, bool optimise);

// Only that part of it, in which small steps judge.
Comparison compare_pulled_steps(const Program& program, uint64_t max_states);

// Only that in which the search by levels judges a job's first proof. A variant whose levels pass
// `most_states` is not judged.
Comparison compare_first_proof(const Program& program, uint64_t max_states,
                               uint64_t most_states = UINT64_MAX);

}  // namespace ringcheck

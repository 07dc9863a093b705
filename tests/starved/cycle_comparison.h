// Holds the search for fair cycles against two plain oracles. Thread-safe.
//
// One lists all literal states, blanks nothing, and drops steps until a fixed point, where the search finds
// strongly connected sets. The other knows nothing of duties: it runs schedules that give everything a turn,
// whose cycles must all count as fair.
#pragma once

#include <optional>
#include <string>

#include "language/program.h"

namespace ringcheck {

// A few small services that compete; or a litmus test that never ends, with all its goals made fair.
Variant fair_variant(uint64_t seed);

struct CycleComparison {
  std::optional<bool> starves;  // Nothing, if the variant is too large.
  std::string disagreement;
};

CycleComparison compare_cycles(uint64_t seed);

}  // namespace ringcheck

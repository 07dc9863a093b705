// Holds loose runs against real ones. Thread-safe.
#pragma once

#include <cstdint>
#include <string>

#include "language/program.h"

namespace ringcheck {

struct LooseComparison {
  uint64_t starts = 0;  // The quiet states that were compared.
  std::string disagreement;
};

// Half of the seeds give onlookers, and the rest take turns among other kinds of random variant.
Variant variant_for_loose_runs(uint64_t seed);

// From quiet states of the variant, each place that a thread comes to without a fault must be one that loose
// runs come to.
LooseComparison compare_loose_runs(const Program& program, uint64_t seed);

}  // namespace ringcheck

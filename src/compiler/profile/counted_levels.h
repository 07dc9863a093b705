// A small search by levels whose work is counted, so that how far it gets depends on the model alone. It
// serves guesses: no verdict may rest on it. Thread-safe.
#pragma once

#include "base/reach.h"
#include "compiler/model.h"

namespace ringcheck {

struct CountedLevels {
  Reach reach;          // The levels that are complete.
  uint64_t states = 0;  // All that it met.
  uint64_t work = 0;    // As Expansion::work.
  bool is_whole = false;
  bool has_finding = false;
  std::vector<uint8_t> coverage;
};

struct CountingLimits {
  uint64_t states = UINT64_MAX;
  uint64_t work = 0;
  bool judges = false;  // It asks `stuck` and `final`, and ends at the first finding.
};

// Throws as Expander::expand() does.
CountedLevels count_levels(const Model& model, const CountingLimits& limits);

}  // namespace ringcheck

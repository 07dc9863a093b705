// What the job store goes by in a result, so that it need not read the JSON.
#pragma once

#include <cstdint>

#include "search/outcome.h"

namespace ringcheck {

struct Gist {
  Verdict verdict = Verdict::kIncomplete;
  uint64_t states = 0;
  uint64_t violation_depth = 0;
  bool is_minimal = false;
  bool not_reached = false;    // As Cause::kNotReached.
  bool was_cut_short = false;  // With more room or time, the same job might have got further.

  // Whether it has no violation, or a deeper one than was shown while its search went on. A minimal one
  // is deeper only if it counts smaller steps.
  bool is_behind(uint64_t early_depth) const {
    return verdict != Verdict::kViolation || (!is_minimal && violation_depth > early_depth);
  }
};

// As a result spells it.
const char* verdict_name(Verdict verdict);

}  // namespace ringcheck

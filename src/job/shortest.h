// The one place that calls a violation `minimal`. Until it has been here, each is in doubt. Thread-safe.
#pragma once

#include "report/verdict.h"

namespace ringcheck {

// What a job's searches have left open, in which a shorter violation could lie.
struct LeftOpen {
  bool levels = false;                    // The violation did not end a search by levels.
  uint64_t undecided_depth = UINT64_MAX;  // Of the first state that may be stuck.
  bool runs = false;                      // Strays or late loads were not followed.
  bool bounds = false;                    // A default bound made a step wait, or may have.
};

Violated::Doubt doubt_of(uint64_t depth, const LeftOpen& open);

// Gives each violation its doubt, or none.
void judge_depths(JobVerdict& verdict, const LeftOpen& open);

}  // namespace ringcheck

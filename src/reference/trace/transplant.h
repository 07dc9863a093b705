// Tries the execution of a trace on another variant, usually the fix, to see where it stops being possible.
//
// Steps are matched by the names of threads, queue pairs and words and by what they do, never by position in
// the code. The answer is about this one execution: only a check shows that a fix is safe. Thread-safe.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "reference/trace/trace.h"

namespace ringcheck {

struct Transplant {
  enum Result : uint8_t {
    kBlocked,   // The event `event` cannot happen.
    kHarmless,  // Every event can happen, and the old violation does not follow.
    kViolates,  // The events before `event` still lead to a violation: `trace` shows it.
  };
  Result result = kHarmless;
  uint32_t event = 0;       // Index in Narration::events of the old trace; their count if it is past the end.
  Location where;           // In the new variant: the statement that differs or waits. Line 0 if none.
  std::string explanation;  // Whole sentences, ready to print.
  std::optional<Trace> trace;  // Of the new variant.
  std::vector<Step> run;  // Unless it violates, the new variant's steps as far as the old execution goes.
};

// `program` is build_program(trace.variant). Throws ReplayError if the trace does not replay on it.
Transplant transplant(const Program& program, const Trace& trace, const Program& other);

}  // namespace ringcheck

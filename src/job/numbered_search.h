// The search that stands in for one whose violation no sequence numbers allow. It has the same small steps,
// on the reference checker, and follows only the runs that some numbers do allow. See docs/design/methods.md.
// Thread-safe.
#pragma once

#include "merge/reductions.h"
#include "search/outcome.h"

namespace ringcheck {

struct ReferenceResult;  // reference/checker/checker.h

inline constexpr uint64_t kFirstNumberedStates = 50'000;  // Of a brief one.

// `reductions` must pull no steps. At its limit of states, beam searches look for a deeper violation. Nothing
// limits its memory, so it is an errand.
SearchOutcome search_numbered(const Program& program, Reductions reductions, const SearchLimits& limits);

// All but its violations.
SearchOutcome outcome_of(const ReferenceResult& found);

}  // namespace ringcheck

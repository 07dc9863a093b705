// A narrated trace, for a terminal. Thread-safe.
#pragma once

#include <string>

#include "reference/trace/narration.h"
#include "report/words.h"

namespace ringcheck {

// A trace of up to this many events is always shown whole.
inline constexpr size_t kMostEventsUnfolded = 120;

// "violation (corrupt) at depth 9: ring.ring SLOTS=2", and the sentences that say what happened.
std::string trace_opening(const Program& program, const Narration& narration, const TextStyle& style);

// The events, the fate of each failed request, and the violation. Unless `whole`, a long trace shows only its
// start, what surrounds each fault, and its end.
std::string trace_text(const Program& program, const Narration& narration, const TextStyle& style,
                       bool whole);

// The events from `first` up to `end`, as trace_text shows them.
std::string events_excerpt(const Program& program, const Narration& narration, size_t first, size_t end,
                           const TextStyle& style);

}  // namespace ringcheck

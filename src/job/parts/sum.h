// Adds up the searches of a variant's independent parts. Thread-safe.
#pragma once

#include <span>

#include "merge/parts.h"
#include "search/outcome.h"

namespace ringcheck {

// Adds one more safe part to the outcome of those before it, if there are any.
void add_part(std::optional<SearchOutcome>& sum, const SearchOutcome& part);
// Likewise, but for the coverage and the number of parts.
void add_counts(SearchOutcome& whole, const SearchOutcome& part);
// Once all are added: leaves in `unknown_points` what no part reached, and the whole may.
void settle_unknown_points(const Parts& parts, SearchOutcome& whole);

// Whether safe parts that can each finish can also finish together. `aborting` are those that can abort.
bool finish_together(const Parts& parts, std::span<const uint32_t> aborting);

}  // namespace ringcheck

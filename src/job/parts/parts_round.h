// Decides a program of a fixed length. If it has independent parts, a short search of the whole comes first.
// Then the parts take turns, and the whole again unless all are safe. docs/design/methods.md has the
// reasons.
#pragma once

#include "job/round.h"

namespace ringcheck {

// A variant of no more states than this is decided as a whole.
inline constexpr uint64_t kStatesBeforeParts = 50'000;

// `whole` is the search of the whole program, within the job's limits. `note` is empty for the first search.
// With UINT64_MAX states before its parts, it has none.
std::unique_ptr<Round> parts_round(Search whole, const std::string& note, uint64_t states_before_parts,
                                   const Round* before = nullptr);

}  // namespace ringcheck

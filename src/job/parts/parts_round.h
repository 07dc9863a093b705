// Decides a program of a fixed length. If it has independent parts, a short search of the whole comes first.
// Then the parts take turns, and the whole again unless all are safe. docs/design/methods.md has the
// reasons.
#pragma once

#include "job/round.h"

namespace ringcheck {

// A variant of no more states than this is decided as a whole.
inline constexpr uint64_t kStatesBeforeParts = 50'000;

// `note` is empty for the first search.
std::unique_ptr<Round> parts_round(std::shared_ptr<const Program> program, const ChainOptions& options,
                                   const std::string& note,
                                   uint64_t states_before_parts = kStatesBeforeParts);

}  // namespace ringcheck

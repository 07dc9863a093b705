// The variants on which a job's proof by induction is made and checked. They depend on the job alone, and
// take milliseconds to find. Thread-safe.
#pragma once

#include <optional>
#include <vector>

#include "language/smaller_sizes.h"

namespace ringcheck {

// The job, or if its length is `any`, the job at a length of a few laps. Nothing if it has none such.
std::optional<Program> with_fixed_length(const Program& job);

// A proof of any of them is one of the job. The first may have `any` for its length, since that guesses
// better.
std::vector<Variant> variants_to_prove(const Program& job);

// Those of the smallest copy, and of each larger one until no size is below `least`. The job's length is
// among them if it is `any`.
std::vector<Sizes> sizes_of_copies(const Program& job, int64_t least);

// Sizes that the ordinary searches can decide, given those of the smallest copy. That keeps the relations of
// the sizes, and can be far too large. So each becomes 2, and a length a few laps, if the variant allows
// that.
Sizes least_sizes(const Program& job, const Sizes& of_copy);

}  // namespace ringcheck

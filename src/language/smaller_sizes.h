// Copies of a variant with smaller sizes, for bugs that do not need the real ones and for estimates. A copy
// proves nothing of the variant: it may lose a bug, or have one of its own. Thread-safe.
//
// A size is a parameter of 4 or more that is no switch and sets no budget of faults. For each two sizes, a
// copy keeps their order, whether one divides the other, and whether one is at least twice the other. Sizes
// that count threads or queue pairs keep those relations only among themselves.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "language/program.h"

namespace ringcheck {

using Sizes = std::map<std::string, int64_t>;

struct SmallerSizes {
  Sizes sizes;
  // The mean logarithm of each size over the variant's own, and so at most 0. Both count as 3 more, since
  // then states grow by about the same power of them from the least sizes on.
  double scale = 0;
  // If the variant runs for many laps, that scale is of a variant with a few, and it has so many times more.
  double repeats = 1;
};

// The smallest first. The first few draw the sizes closer together, and the others keep their ratios. There
// are none for a length of `any`.
std::vector<SmallerSizes> smaller_sizes(const Program& program);

// Nothing if `check` would refuse it, as when it breaks a `require`.
std::optional<Program> program_at_sizes(const Program& program, const Sizes& sizes);

}  // namespace ringcheck

// Wide states are dear to compile and to run, and most queues hold little. So the runs that prepare a search
// are made with narrow queues, and again with wider ones only if they have outgrown those.
#pragma once

#include <optional>

#include "merge/reductions.h"

namespace ringcheck {

// `attempt` is given the widths, and gives nothing if it has reached Points::kTooNarrow.
template <typename Attempt>
auto narrow_first(const Attempt& attempt, uint32_t first_width) {
  constexpr uint32_t kGrowth = 4;
  for (uint32_t width = first_width; width <= UINT16_MAX; width *= kGrowth) {
    QueueWidths widths;
    widths.entries.fill(width);
    if (auto found = attempt(widths)) return *std::move(found);
  }
  return attempt(QueueWidths()).value();
}

}  // namespace ringcheck

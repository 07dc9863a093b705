// Shows that a hang is one with any room, by runs that have no queues. Thread-safe.
#pragma once

#include <vector>

#include "reference/fabric/fabric.h"

namespace ringcheck {

// The most that a run without faults might come to, other than a violation.
enum class Outlook : uint8_t { kNothing, kAvoidableEnd, kProgress };

// `start` is quiet, and has no faults left. Only `threads` run. It is kProgress if it takes too long to tell.
Outlook outlook_with_any_room(const Fabric& fabric, const State& start, const std::vector<uint32_t>& threads,
                              uint32_t goal);

}  // namespace ringcheck

// Shows that a hang is one with any room, by runs that have no queues. Thread-safe.
#pragma once

#include <functional>
#include <vector>

#include "reference/fabric/fabric.h"

namespace ringcheck {

// The most that a run without faults might come to, other than a violation.
enum class Outlook : uint8_t { kNothing, kAvoidableEnd, kProgress };

// `start` is quiet, and has no faults left. Only `threads` run. It is kProgress if it takes too long to tell.
Outlook outlook_with_any_room(const Fabric& fabric, const State& start, const std::vector<uint32_t>& threads,
                              uint32_t goal);

// Shows each place of a thread that those runs come to, past any progress, so that real runs can be held
// against them. False if that takes too long, or once `visit` has returned false.
using PlaceVisitor = std::function<bool(uint32_t thread, const ThreadState& place)>;
bool visit_loose_places(const Fabric& fabric, const State& start, const PlaceVisitor& visit);

}  // namespace ringcheck

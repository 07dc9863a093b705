// Seeded runs of literal steps that try to fill a bound's queue, by draining it only when nothing else can
// happen. What they find is real, and depends on the program alone. They only choose how a plan spends its
// effort. Thread-safe.
#pragma once

#include "job/default_bounds.h"
#include "reference/fabric/fabric.h"

namespace ringcheck {

// Whether some run from `start` makes a step wait at the bound, which is one of the fabric's program. In a
// cycle, the threads are then just where they were when the run was half as long, or shorter.
enum class Filling : uint8_t { kNever, kOnce, kInACycle };
Filling filling_of(const Fabric& fabric, const State& start, const DefaultBound& bound);

// Whether some such run, with no fault, makes progress towards the goal before its queue is full.
bool fills_a_way(const Fabric& fabric, const State& start, const DefaultBound& bound, uint32_t goal);

// Whether some run makes a step wait at the default bound of that name however far it can be raised, as a
// heartbeat does.
bool is_endless(const Program& written, const std::string& name);

}  // namespace ringcheck

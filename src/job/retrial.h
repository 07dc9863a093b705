// Tries a trace on a changed variant, usually its fix. Following the old run can find a violation, and say
// where that run stops. It can never show that there is none: only a job's verdict does. Thread-safe.
#pragma once

#include "reference/trace/transplant.h"
#include "report/verdict.h"

namespace ringcheck {

// Takes out of a trace's defines the default bounds that its job raised, and gives them.
Bounds take_raised_bounds(Variant& of_trace);

// Follows the trace on `changed`, with as much of `room` as that leaves unstated, and searches on from there.
// A violation is given only if it stands. `program` is build_program(trace.variant).
Transplant retry_trace(const Program& program, const Trace& trace, const Program& changed, Bounds room);

}  // namespace ringcheck

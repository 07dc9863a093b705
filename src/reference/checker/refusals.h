// Whether an `abort` answers an `srd` time-out, or a refusal behind it. Thread-safe.
//
// An `srd` queue pair works on once a fault has struck it, so its latest error can be a *late refusal* that
// has no part in the `abort`. The searches blame it all the same (fabric/blame.h), and so miss no violation.
// What it really caused shows if it is *forgiven*: its notice arrives after all, and its request completes
// with `OK`.
#pragma once

#include <string>

#include "reference/trace/trace.h"

namespace ringcheck {

// Empty if the trace's violation stands. That of an `abort` which only late refusals rob of its excuse stands
// if, once they are forgiven, no run with the trace's faults gives up. Otherwise this is a reason that names
// the doubt and the remedy. It can take seconds.
std::string why_abort_is_in_doubt(const Program& program, const Trace& trace);

}  // namespace ringcheck

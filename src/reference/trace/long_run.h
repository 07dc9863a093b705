// What can be told of a packed trace in constant memory: its first faults, and its last steps. Thread-safe.
#pragma once

#include <string>
#include <vector>

#include "reference/trace/trace.h"

namespace ringcheck {

// The trace has been replayed, and ends in `violation`, which the last sentence states.
std::vector<std::string> sentences_of_long_run(const Program& program, const Trace& trace,
                                               const Violation& violation);

}  // namespace ringcheck

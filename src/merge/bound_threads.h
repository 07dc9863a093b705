// Finds the places from which a thread is bound to deliver. Thread-safe.
#pragma once

#include <vector>

#include "language/program.h"

namespace ringcheck {

// By pc: whether the thread, if it runs alone, comes to a `deliver` or a violation whatever its loads give.
std::vector<bool> find_bound_places(const Program& program, const Thread& thread);

}  // namespace ringcheck

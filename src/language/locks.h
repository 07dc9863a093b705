// What the locks of `atomic` blocks keep apart.
#pragma once

#include <vector>

#include "language/program.h"

namespace ringcheck {

// By array: no adapter writes it, and there is one lock that the thread holds at each of its loads there, and
// every other thread at each of its writes. So those loads give the newest value whenever they run.
std::vector<bool> guarded_arrays(const Program& program, const Thread& self);

}  // namespace ringcheck

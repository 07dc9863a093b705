// The calls of a thread that another thread on the same end can tell of. docs/fabric.md, "Calls behind
// stores", has the rules.
#pragma once

#include "language/program.h"

namespace ringcheck::language {

// Whether it makes any, and be it behind no store.
bool shares_calls(const Program& program, const Thread& thread);

}  // namespace ringcheck::language

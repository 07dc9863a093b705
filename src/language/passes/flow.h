// The parts of simplify_flow() that keep each instruction in its place.
#pragma once

#include <vector>

#include "language/program.h"

namespace ringcheck::language {

// Leaves one way from each branch that its constants decide.
void take_constant_branches(const Program& program, Thread& thread);

// By pc: edges lead there from the start.
std::vector<bool> reachable(const Thread& thread);

}  // namespace ringcheck::language

// Where a thread learns of an error, and what it does because of one.
#pragma once

#include <vector>

#include "language/program.h"

namespace ringcheck::language {

// By pc: the step can show an error, and the thread can act on that.
std::vector<bool> find_looks(const Program& program, const Thread& thread);

// By pc: the instruction comes straight after one of `looks` has shown an error, or only after that, or has
// an operand that such an error sets. A `drained` of an end that the thread closes shows none, as that is
// orderly.
std::vector<bool> find_reactions(const Program& program, const Thread& thread,
                                 const std::vector<bool>& looks);

// Marks the looks that one condition takes once this test has shown an error.
void mark_joint_looks(const Program& program, Thread& thread, Pc test);

}  // namespace ringcheck::language

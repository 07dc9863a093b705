// What a guard makes of a test's answer.
#pragma once

#include "language/program.h"

namespace ringcheck {

// Whether the test is in a guard that surely fails, with no further step, if it is false.
bool retries_if_false(const Program& program, const Thread& thread, const Instruction& test);

}  // namespace ringcheck

// What a guard makes of a test's answer.
#pragma once

#include "language/program.h"

namespace ringcheck {

inline bool opens_guard(Code code) { return code == Code::kAwait || code == Code::kChoose; }
// Whether a try of a guard is over when it comes to this instruction.
inline bool ends_guard(const Instruction& at) {
  return !at.in_guard || at.code == Code::kRetry || opens_guard(at.code);
}

// Whether the test is in a guard that surely fails, with no further step, if it is false.
bool retries_if_false(const Program& program, const Thread& thread, const Instruction& test);

}  // namespace ringcheck

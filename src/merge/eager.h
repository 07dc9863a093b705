// Which of a thread's steps are taken as soon as they are enabled, as part of the step that enabled them.
//
// Such a step stays enabled whatever others do, and taking it early takes nothing away from them, so every
// run has an equivalent one that takes it at once. Each loop keeps one step that is not eager, so that a
// merged step is finite and no thread is starved by another's merges.
#pragma once

#include <vector>

#include "merge/usage.h"

namespace ringcheck {

// Whether the step is eager, unless it is the one that its loop keeps.
bool is_unseen(const Program& program, const Usage& usage, const std::vector<bool>& can_fail, uint32_t thread,
               const Instruction& instruction);

// By pc.
std::vector<bool> find_eager_steps(const Program& program, const Usage& usage,
                                   const std::vector<bool>& can_fail, uint32_t thread);

}  // namespace ringcheck

// Writes the code for shared completion queues. An end keeps its own completions, in order, so a queue only
// has to say whose turn it is.
#pragma once

#include "compiler/code/codegen.h"

namespace ringcheck::compiler {

// Notes a new completion of the end, if that has a shared queue.
void join_completion_queue(const Codegen& codegen, EndId end);

// Takes out all the end's completions.
void leave_completion_queue(const Codegen& codegen, EndId end);

// Follows each step that can make a completion, and leaves with a violation if one found its queue full.
void check_for_overrun(const Codegen& codegen);

}  // namespace ringcheck::compiler

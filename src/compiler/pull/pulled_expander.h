// The search's steps: pulled ones, each a run of the kernel's small steps.
#pragma once

#include "compiler/native_model.h"

namespace ringcheck::compiler {

// A pulled step is named by its place among those of its state. Any other id is that of a small step.
constexpr StepId pulled_step_id(size_t run) { return StepId{0xFF} << 56U | run; }
constexpr bool is_pulled(StepId step) { return step >= pulled_step_id(0); }

// It takes small steps if nothing can be pulled. For states with marks it places no credit early, since
// only one that a thread has pulled may end a mark.
std::unique_ptr<Expander> pulled_expander(const NativeModel& model, bool is_marked);

}  // namespace ringcheck::compiler

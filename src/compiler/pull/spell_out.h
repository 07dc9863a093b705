// Turns a path of the search into small steps, which the reference checker can follow.
#pragma once

#include <functional>
#include <span>

#include "compiler/model.h"
#include "merge/reductions.h"

namespace ringcheck {

// Takes the small steps that one step of the path stands for. Those that `close` it come last, if at all, and
// lead to where `stuck` or `final` was judged.
using SpeltSteps = std::function<void(std::span<const StepId> steps, bool close)>;

// The path may mix pulled steps and small ones. If it cannot be followed, what is left of it is passed on as
// it is. `model` must be one that compile() gave. Throws FailedCheck if a pull did what no small step does.
void spell_out(const Model& model, std::span<const StepId> path, ViolationKind kind, const SpeltSteps& take);

// Likewise, but compiles the program if it must.
void spell_out(const Program& program, Reductions reductions, std::span<const StepId> path,
               ViolationKind kind, const SpeltSteps& take);

}  // namespace ringcheck

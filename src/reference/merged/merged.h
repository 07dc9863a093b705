// The merged steps of merge/plan.h, each made of the literal steps that it stands for. The fast
// engine must find the same number of states in every level, and the literal steps must give the same
// verdict.
#pragma once

#include <memory>

#include "merge/plan.h"
#include "reference/merged/semantics.h"

namespace ringcheck {

// The program must outlive the result. A StepId is as in merge/action.h.
// The threads that are `still` start no step.
std::unique_ptr<Semantics> merged_semantics(const Program& program, Reductions reductions = {},
                                            std::vector<bool> still = {});

}  // namespace ringcheck

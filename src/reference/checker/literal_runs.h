// Random runs of literal steps. These functions keep no state, so any number of threads may call them.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "reference/fabric/sample_steps.h"
#include "reference/stuck/progress_search.h"

namespace ringcheck {

// Gives the next step of a run, or nothing to end it.
using StepChooser = std::function<std::optional<Step>(const State&)>;

// Adds the steps of one run from `state` to `run`, and gives the kind of violation that they end in, if any.
// Once the run has ended, `progress` judges the first quiet state since it last made progress.
std::optional<ViolationKind> run_literally(const Fabric& fabric, State state, const StepChooser& choose,
                                           ProgressSearch& progress, std::vector<Step>& run,
                                           Observer* observer = nullptr);

}  // namespace ringcheck

// Random runs of literal steps. These functions keep no state, so any number of threads may call them.
#pragma once

#include <functional>
#include <optional>
#include <random>
#include <vector>

#include "reference/stuck/progress_search.h"

namespace ringcheck {

// Whether some thread rests at an `any` with more values than are worth listing.
bool has_wide_choice(const Fabric& fabric, const State& state);

// As Fabric::list_all(), but of such an `any` it gives only the first value, the last, and one at random.
std::vector<Step> sample_steps(const Fabric& fabric, const State& state, std::mt19937_64& random);

// Gives the next step of a run, or nothing to end it.
using StepChooser = std::function<std::optional<Step>(const State&)>;

// Adds the steps of one run from `state` to `run`, and gives the kind of violation that they end in, if any.
// Once the run has ended, `progress` judges the first quiet state since it last made progress.
std::optional<ViolationKind> run_literally(const Fabric& fabric, State state, const StepChooser& choose,
                                           ProgressSearch& progress, std::vector<Step>& run,
                                           Observer* observer = nullptr);

}  // namespace ringcheck

#include "hunt/simulate.h"

namespace ringcheck {

Simulator::Simulator(const Model& model, const hunt::RunOptions& options)
    : shrinking_work_(options.shrinking_work), runner_(model), runs_(runner_, options) {
  if (const std::optional<ViolationKind> kind = model.initial_violation())
    shrinker_.emplace(runner_, hunt::Bug{*kind});
}

bool Simulator::work() {
  if (shrinker_ ? shrinker_->ended() || runner_.work() >= end_of_shrinking_ : runs_.ended()) return false;
  if (shrinker_) {
    shrinker_->work();
  } else if (std::optional<hunt::Bug> bug = runs_.work()) {
    shrinker_.emplace(runner_, *std::move(bug));
    end_of_shrinking_ = runner_.work() + shrinking_work_;
  }
  return true;
}

Simulation Simulator::so_far() const {
  SearchOutcome outcome{.transitions = counts().steps,
                        .coverage = {runner_.coverage().begin(), runner_.coverage().end()},
                        .workers = 1};
  if (shrinker_) {
    outcome.verdict = Verdict::kViolation;
    outcome.violation = shrinker_->violation();
  } else {
    outcome.cause = Cause::kStopped;
    outcome.reason = "no random run met a violation, but only `ringcheck check` can show that there is none";
  }
  return {std::move(outcome), counts()};
}

Simulation simulate(const Model& model, const hunt::RunOptions& options, const StopSimulation& should_stop) {
  Simulator simulator(model, options);
  while (!(should_stop && should_stop(simulator.counts(), simulator.is_shrinking())) && simulator.work()) {
    if (!simulator.is_shrinking() && simulator.work_done() > work_before_optimising(model)) model.optimise();
  }
  return simulator.so_far();
}

}  // namespace ringcheck

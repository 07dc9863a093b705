#include "hunt/simulate.h"

namespace ringcheck {

Simulator::Simulator(const Model& model, const hunt::RunOptions& options)
    : options_(options), runner_(model, options.aim), runs_(runner_, options) {
  if (const std::optional<ViolationKind> kind = model.initial_violation())
    shrinker_.emplace(runner_, hunt::Bug{*kind});
}

// The shrinker can seldom take out a whole lap, so it first looks for a much shorter run.
void Simulator::take(hunt::Bug bug) {
  constexpr uint64_t kLeastStepsToCut = 64;
  constexpr uint64_t kCut = 4;
  const uint64_t steps = bug.path.size();
  shrinker_.emplace(runner_, std::move(bug));
  end_of_shrinking_ = runner_.work() + options_.shrinking_work;
  shorter_runs_.reset();
  if (steps < kLeastStepsToCut) return;
  shorter_runs_.emplace(runner_, hunt::RunOptions{.seed = walking::mix(options_.seed, steps),
                                                  .max_steps = steps / kCut,
                                                  .work = runner_.work() + options_.shrinking_work / kCut});
}

bool Simulator::work() {
  if (shrinker_ ? shrinker_->ended() || runner_.work() >= end_of_shrinking_ : runs_.ended()) return false;
  // Those runs end only when the judge has answered, since it reads their state.
  if (shrinker_ && (!shorter_runs_ || (shorter_runs_->ended() && !runner_.is_asked()))) {
    shrinker_->work();
  } else if (std::optional<hunt::Bug> bug = (shrinker_ ? *shorter_runs_ : runs_).work()) {
    take(*std::move(bug));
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

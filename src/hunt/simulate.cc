#include "hunt/simulate.h"

#include "hunt/shrinker.h"

namespace ringcheck {

Simulation simulate(const Model& model, const hunt::RunOptions& options, const StopSimulation& should_stop) {
  hunt::Runner runner(model);
  hunt::RandomRuns runs(runner, options);
  const auto stops = [&](bool shrinking) { return should_stop && should_stop(runs.counts(), shrinking); };
  std::optional<hunt::Bug> bug;
  if (const std::optional<ViolationKind> kind = model.initial_violation()) bug = {*kind};
  // A wide state takes long to compile, and its steps are mostly copying.
  const uint64_t work_before_optimising = 1'000'000'000 + 2'000'000 * model.state_words();
  while (!bug && !runs.ended() && !stops(false)) {
    if (runner.work() > work_before_optimising) model.optimise();
    bug = runs.work();
  }
  SearchOutcome outcome{.transitions = runs.counts().steps,
                        .coverage = {runner.coverage().begin(), runner.coverage().end()},
                        .workers = 1};
  if (!bug) {
    outcome.cause = Cause::kStopped;
    outcome.reason = "no random run met a violation, but only `ringcheck check` can show that there is none";
    return {outcome, runs.counts()};
  }
  hunt::Shrinker shrinker(runner, *std::move(bug));
  for (const uint64_t end = runner.work() + options.shrinking_work;
       !shrinker.ended() && runner.work() < end && !stops(true);) {
    shrinker.work();
  }
  outcome.verdict = Verdict::kViolation;
  outcome.violation = shrinker.violation();
  return {outcome, runs.counts()};
}

}  // namespace ringcheck

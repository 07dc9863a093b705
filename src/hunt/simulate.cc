#include "hunt/simulate.h"

#include "base/error.h"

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
                                                  .work = runner_.work() + options_.shrinking_work / kCut,
                                                  .takes_faults = options_.takes_faults});
}

std::optional<std::vector<StepId>> path_to_hang(hunt::Runner& runner, std::vector<StepId> path,
                                                uint64_t seed) {
  constexpr uint64_t kMostStepsToAHang = 4096;
  walking::Position at = runner.start();
  for (const StepId step : path) {
    if (const walking::Move move = runner.walker.follow(at, step); move.step == 0 || move.violation)
      return {};
  }
  walking::Walk walk = runner.walker.start(std::move(at), seed);
  for (uint64_t steps = 0; steps < kMostStepsToAHang && walk.idle == 0; ++steps) {
    const walking::Move move = runner.walker.step(walk, false);
    if (move.violation) return {};
    if (move.step == 0) break;
    path.push_back(move.step);
  }
  if (!walk.at.may_be_quiet()) return {};
  std::optional<ViolationKind> kind;
  runner.ask(walk.at);
  runner.judge(UINT64_MAX, kind);
  return kind == ViolationKind::kStuck ? std::optional(std::move(path)) : std::nullopt;
}

// A trace goes on to the hang itself anyway, so a long one loses nothing.
void Simulator::run_on_to_hang() {
  constexpr uint64_t kStepsOfALongRun = 200;
  FoundViolation found = shrinker_.value().violation();
  if (found.kind != ViolationKind::kStuck || found.depth < kStepsOfALongRun) return;
  if (std::optional<std::vector<StepId>> path = path_to_hang(runner_, std::move(found.path), options_.seed))
    shrinker_.emplace(runner_, hunt::Bug{found.kind, *std::move(path)});
}

void Simulator::shorten() {
  // The shorter runs end only when the judge has answered, since it reads their state.
  if (shorter_runs_ && (!shorter_runs_->ended() || runner_.is_asked())) {
    if (std::optional<hunt::Bug> bug = shorter_runs_->work()) take(*std::move(bug));
    return;
  }
  shorter_runs_.reset();
  shrinker_.value().work();
  has_ended_ = shrinker_->ended() || runner_.work() >= end_of_shrinking_;
  if (has_ended_) run_on_to_hang();
}

bool Simulator::work() {
  if (has_ended_ || (!shrinker_ && runs_.ended())) return false;
  if (!shrinker_) {
    if (std::optional<hunt::Bug> bug = runs_.work()) take(*std::move(bug));
    return true;
  }
  try {
    shorten();
  } catch (const InputError&) {
    has_ended_ = true;  // Another run passes a limit of the language, which takes nothing from this one.
  } catch (const std::bad_alloc&) {
    has_ended_ = true;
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

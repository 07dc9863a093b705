#include "reference/checker/literal_runs.h"

#include <algorithm>

#include "language/limits.h"
#include "reference/fabric/rules.h"

namespace ringcheck {
namespace {

constexpr uint64_t kMostValuesListed = 1'000;
constexpr uint64_t kStatesToJudgeRun = 1'000;

// The last value of `which`, if the thread rests at a wide `any`.
std::optional<uint32_t> wide_choice_of(const Fabric& fabric, const State& state, uint32_t thread) {
  if (fabric.instruction(state, thread).code != Code::kAny || !fabric.enabled(state, {.actor = thread}))
    return {};
  const uint64_t last = std::min<uint64_t>(rules::last_choice(fabric, state, thread), limits::kAnyValues - 1);
  return last < kMostValuesListed ? std::nullopt : std::optional<uint32_t>(last);
}

}  // namespace

bool has_wide_choice(const Fabric& fabric, const State& state) {
  for (uint32_t thread = 0; thread < state.threads.size(); ++thread) {
    if (wide_choice_of(fabric, state, thread)) return true;
  }
  return false;
}

std::vector<Step> sample_steps(const Fabric& fabric, const State& state, std::mt19937_64& random) {
  std::vector<Step> steps;
  if (!has_wide_choice(fabric, state)) {
    fabric.list_all(state, steps);
    return steps;
  }
  for (const StepKind kind : kSteps) {
    for (uint32_t actor = 0; actor < fabric.actors(kind); ++actor) {
      if (const auto last = kind == StepKind::kThread ? wide_choice_of(fabric, state, actor) : std::nullopt) {
        for (const uint32_t which : {0U, *last, static_cast<uint32_t>(random() % *last)})
          steps.push_back({kind, actor, which});
      } else {
        fabric.list(state, kind, actor, steps);
      }
    }
  }
  return steps;
}

std::optional<ViolationKind> run_literally(const Fabric& fabric, State state, const StepChooser& choose,
                                           ProgressSearch& progress, std::vector<Step>& run,
                                           Observer* observer) {
  std::optional<std::pair<State, size_t>> first_idle;  // The first quiet state since the last progress.
  while (true) {
    const bool quiet = fabric.quiet(state);
    std::optional<Violation> broken = fabric.broken_invariant(state);
    broken = !broken && quiet && fabric.done(state) ? fabric.broken_final(state) : broken;
    if (broken) return broken->kind;
    if (quiet && !first_idle) first_idle.emplace(state, run.size());
    const std::optional<Step> step = choose(state);
    if (!step) break;
    run.push_back(*step);
    const Outcome outcome = fabric.apply(state, *step, observer);
    if (!outcome.ok())
      return outcome.kind == Outcome::kViolation ? std::optional(outcome.violation.kind) : std::nullopt;
    if (outcome.progress || is_fault(step->kind)) first_idle.reset();
  }
  if (!first_idle || fabric.done(first_idle->first) ||
      progress.from(first_idle->first, kStatesToJudgeRun) != ProgressSearch::kImpossible) {
    return std::nullopt;
  }
  run.resize(first_idle->second);
  return ViolationKind::kStuck;
}

}  // namespace ringcheck

#include "reference/checker/literal_runs.h"

#include "merge/hang_graph.h"

namespace ringcheck {
namespace {

constexpr uint64_t kStatesToJudgeRun = 1'000;

}  // namespace

std::optional<ViolationKind> run_literally(const Fabric& fabric, State state, const StepChooser& choose,
                                           ProgressSearch& progress, std::vector<Step>& run,
                                           Observer* observer) {
  std::optional<std::pair<State, size_t>> first_idle;  // The first quiet state since the last progress.
  while (true) {
    const bool is_done = fabric.done(state);
    const bool quiet = (is_done || !first_idle) && fabric.quiet(state);  // It is dear to ask.
    std::optional<Violation> broken = fabric.broken_invariant(state);
    broken = !broken && quiet && is_done ? fabric.broken_final(state) : broken;
    if (broken) return broken->kind;
    if (quiet && !first_idle) first_idle.emplace(state, run.size());
    const std::optional<Step> step = choose(state);
    if (!step) break;
    run.push_back(*step);
    const Outcome outcome = fabric.apply(state, *step, observer);
    if (!outcome.ok())
      return outcome.kind == Outcome::kViolation ? std::optional(outcome.violation.kind) : std::nullopt;
    if (outcome.progress || is_never_a_way(fabric.program(), *step)) first_idle.reset();
  }
  if (!first_idle || fabric.done(first_idle->first) ||
      progress.from(first_idle->first, kStatesToJudgeRun) != ProgressSearch::kImpossible) {
    return std::nullopt;
  }
  run.resize(first_idle->second);
  return ViolationKind::kStuck;
}

}  // namespace ringcheck

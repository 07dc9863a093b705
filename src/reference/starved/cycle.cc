#include "reference/starved/cycle.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"
#include "language/frontend.h"
#include "reference/fabric/names.h"
#include "reference/starved/fairness.h"
#include "reference/starved/held_time.h"

namespace ringcheck {
namespace {

constexpr size_t kMostNamedInCycle = 6;

// What one thread does on the way round.
struct Lap {
  std::vector<Location> places;  // One for each line.
  bool makes_progress = false;
};

std::string some_of(std::vector<std::string> items, std::string_view separator) {
  if (items.size() > kMostNamedInCycle) {
    items[kMostNamedInCycle] = fmt::format("and {} more", items.size() - kMostNamedInCycle);
    items.resize(kMostNamedInCycle + 1);
  }
  return fmt::format("{}", fmt::join(items, separator));
}

std::string lap_clause(const Fabric& fabric, const State& start, uint32_t thread, const Lap& lap) {
  const Variant& variant = fabric.program().variant;
  const auto place = [&](Location where) {
    return where.file == 0 ? fmt::format("line {}", where.line) : file_and_line(variant, where);
  };
  const std::string& name = fabric.program().threads[thread].name;
  if (lap.places.size() <= 1) {
    const Location where = fabric.instruction(start, thread).where;
    return fmt::format("{} {} {}, `{}`", name, lap.places.empty() ? "waits at" : "keeps trying", place(where),
                       statement_at(variant, where));
  }
  std::vector<std::string> places;
  std::ranges::transform(lap.places, std::back_inserter(places), place);
  return fmt::format("{} goes round {}", name, some_of(std::move(places), ", "));
}

Violation starvation_of(uint32_t index, const Fabric& fabric, const State& start,
                        const std::vector<Lap>& laps) {
  const Program& program = fabric.program();
  const ProgressGoal& goal = program.goals[index];
  std::vector<std::string> clauses;
  for (const uint32_t thread : goal.threads) {
    if (fabric.instruction(start, thread).code != Code::kEnd)
      clauses.push_back(lap_clause(fabric, start, thread, laps[thread]));
  }
  for (uint32_t thread = 0; thread < laps.size(); ++thread) {
    if (laps[thread].makes_progress)
      clauses.push_back(fmt::format("{} makes other progress in each round", program.threads[thread].name));
  }
  const std::string name = goal.name.empty()
                               ? fmt::format("the `progress` of {}", program.threads[goal.threads[0]].name)
                               : fmt::format("`progress({})`", goal.name);
  return {.kind = ViolationKind::kStarved,
          .message = fmt::format("a fair run repeats a cycle for ever, and never reaches {}: {}", name,
                                 some_of(std::move(clauses), "; ")),
          .where = goal.where,
          .goal = index};
}

Violation endless_run(const Fabric& fabric, const State& start, const std::vector<Lap>& laps) {
  const Program& program = fabric.program();
  std::vector<std::string> clauses;
  for (uint32_t thread = 0; thread < laps.size(); ++thread) {
    if (fabric.instruction(start, thread).code != Code::kEnd && !program.threads[thread].is_clock)
      clauses.push_back(lap_clause(fabric, start, thread, laps[thread]));
  }
  return {.kind = ViolationKind::kStarved,
          .message = fmt::format("a fair run repeats a cycle for ever, and never finishes: {}",
                                 some_of(std::move(clauses), "; ")),
          .where = program.fair_finish};
}

Violation stopped_time(TimerPair timers, const Fabric& fabric, const State& start,
                       const std::vector<Lap>& laps) {
  const Program& program = fabric.program();
  const DeclaredTimer& longer = program.timers[timers.longer];
  const DeclaredTimer& shorter = program.timers[timers.shorter];
  std::vector<std::string> clauses;
  Location where;
  for (const uint32_t thread : shorter.holders) {
    const Instruction& at = fabric.instruction(start, thread);
    if (at.code == Code::kEnd) continue;
    if (clauses.empty()) where = at.where;
    clauses.push_back(lap_clause(fabric, start, thread, laps[thread]));
  }
  return {.kind = ViolationKind::kStarved,
          .message = fmt::format("a fair run repeats a cycle for ever, in which the timer {} cannot expire, "
                                 "since {} is never stopped or restarted: {}",
                                 longer.name, shorter.name, some_of(std::move(clauses), "; ")),
          .where = where};
}

}  // namespace

Violation judge_cycle(const Fabric& fabric, const State& start, std::span<const Step> cycle) {
  if (cycle.empty()) throw InputError("its cycle has no step");
  const Fairness fairness(fabric);
  FairnessAccount account;
  std::vector<Lap> laps(start.threads.size());
  State state = start;
  for (size_t taken = 0; taken < cycle.size(); ++taken) {
    const Step step = cycle[taken];
    if (!fabric.enabled(state, step))
      throw InputError(
          fmt::format("step {} of its cycle, `{}`, is not enabled", taken + 1, name_of(step.kind)));
    const State before = state;
    const Outcome outcome = fabric.apply(state, step);
    if (!outcome.ok()) throw InputError(fmt::format("step {} of its cycle ends the run", taken + 1));
    std::vector<Step> enabled;
    fabric.list_all(before, enabled);
    const Conduct conduct =
        fairness.conduct({before, enabled, step, outcome, state}, fairness.duties(before, enabled));
    account.add(conduct);
    if (step.kind != StepKind::kThread) continue;
    Lap& lap = laps[step.actor];
    const Location where = fabric.instruction(before, step.actor).where;
    if (std::ranges::none_of(
            lap.places, [&](Location seen) { return seen.file == where.file && seen.line == where.line; }))
      lap.places.push_back(where);
    lap.makes_progress |= !outcome.goals.empty();
  }
  if (state != start) throw InputError("its cycle does not lead back to the state where it began");
  if (const std::optional<Duty> duty = account.unmet())
    throw InputError(fmt::format("its cycle is not fair: {}", fairness.complaint(*duty)));
  if (account.lacking().empty()) throw InputError("its cycle lacks no fair goal");
  const uint32_t goal = account.lacking().front();
  if (const auto timers = timers_of_goal(fabric.program(), goal))
    return stopped_time(*timers, fabric, start, laps);
  return goal == goal_of_finish(fabric.program()) ? endless_run(fabric, start, laps)
                                                  : starvation_of(goal, fabric, start, laps);
}

}  // namespace ringcheck

#include "job/witness.h"

#include <fmt/core.h>

#include <algorithm>

#include "reference/merged/merged.h"
#include "reference/trace/logged_event.h"
#include "reference/trace/numbering.h"
#include "report/words.h"

namespace ringcheck {
namespace {

// Gives false if no step reaches the point.
bool cut_at(const Fabric& fabric, uint32_t point, Trace& trace) {
  Coverage reached(fabric.program());
  State state;
  const auto is_there = [&](const Outcome& outcome) -> bool {
    if (outcome.ok()) fabric.observe(state, reached);
    return reached.flags[point];
  };
  bool has_come = is_there(fabric.start(state, &reached));
  const auto cut = [&](std::vector<Step>& steps) {
    size_t taken = 0;
    while (!has_come && taken < steps.size())
      has_come = is_there(fabric.apply(state, steps[taken++], &reached));
    steps.resize(taken);
  };
  cut(trace.opening);
  std::ranges::for_each(trace.groups, cut);
  std::erase(trace.groups, std::vector<Step>());
  return has_come;
}

}  // namespace

Aim aim_at(const Program& program, const std::optional<std::string>& cover) {
  if (!cover)
    return program.has_progress ? Aim{Points::kProgress, "makes progress"} : Aim{Points::kDone, "finishes"};
  std::vector<std::string> names;
  for (const Points::Goal& goal : program.points.goals) {
    if (goal.name == *cover) return {goal.point, fmt::format("reaches the cover \"{}\"", goal.name)};
    names.push_back(fmt::format("\"{}\"", goal.name));
  }
  throw InputError(fmt::format("error: with these parameters, the variant has no cover \"{}\"{}", *cover,
                               names.empty() ? "" : "; it has " + listed(names)));
}

std::optional<Trace> witness_of(const Program& program, const Aim& aim, std::span<const StepId> path) {
  const auto semantics = merged_semantics(program, kSmallSteps);
  TraceMaker maker(*semantics);
  for (const StepId& step : path) maker({&step, 1}, false);
  Trace trace = std::move(maker).without_violation();
  if (!trace.packed.empty()) throw InputError("error: the run that was found is too long to show");
  if (!cut_at(semantics->fabric(), aim.point, trace))
    throw ReplayError("the run does not replay on the reference checker, which is a bug in ringcheck");
  return why_misnumbered(program, trace).empty() ? std::optional(std::move(trace)) : std::nullopt;
}

std::string logged_events(const Program& program, const Trace& witness) {
  const Fabric fabric(program);
  State state;
  fabric.start(state);
  std::string lines;
  witness.each_step([&](Step step) {
    if (const std::optional<LoggedEvent> event = logged_event(fabric, state, step))
      lines += json_line(*event) + '\n';
    return fabric.apply(state, step).ok();
  });
  return lines;
}

}  // namespace ringcheck

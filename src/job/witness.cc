#include "job/witness.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "job/replay.h"
#include "reference/merged/merged.h"
#include "reference/stuck/fault_free.h"
#include "reference/stuck/progress_search.h"
#include "reference/trace/logged_event.h"
#include "report/words.h"

namespace ringcheck {
namespace {

constexpr uint64_t kStatesToJudgeAHang = 20'000;
constexpr uint64_t kStepsToRest = 100'000;

// Gives false if no step reaches the point, or one before it cannot be taken.
bool cut_at(const Fabric& fabric, uint32_t point, Trace& trace) {
  Coverage reached(fabric.program());
  State state;
  bool goes_on = true;
  const auto is_there = [&](const Outcome& outcome) -> bool {
    goes_on = outcome.ok();
    if (goes_on) fabric.observe(state, reached);
    return reached.flags[point];
  };
  bool has_come = is_there(fabric.start(state, &reached));
  const auto cut = [&](std::vector<Step>& steps) {
    size_t taken = 0;
    while (!has_come && goes_on && taken < steps.size() && fabric.enabled(state, steps[taken]))
      has_come = is_there(fabric.apply(state, steps[taken++], &reached));
    goes_on = goes_on && taken == steps.size();
    steps.resize(taken);
  };
  cut(trace.opening);
  std::ranges::for_each(trace.groups, cut);
  std::erase(trace.groups, std::vector<Step>());
  return has_come;
}

// Judges each state of a run as a search does. Random runs that have an aim ask for no `final` and no hang.
class RunJudge {
 public:
  explicit RunJudge(const Semantics& semantics) : fabric_(semantics.fabric()), progress_(semantics) {}

  // The trace of the violation that the run meets, if any.
  std::optional<Trace> violation_in(const Trace& trace) {
    if (passes(fabric_.start(state_)) && trace.each_step([&](Step step) { return takes(step); }) &&
        fabric_.done(state_))
      come_to_rest();
    // From the last, since the way on from a state is mostly by a later one.
    size_t later = taken_.size();
    std::vector<uint32_t> later_goals;  // Of the quiet state after so many steps, which has been judged.
    for (const auto& [steps, bytes] : std::views::reverse(quiet_states_)) {
      if (met_) break;
      decode(bytes, state_);
      const std::span<const Step> rest = std::span(taken_).subspan(steps);
      const size_t between = std::exchange(later, steps) - steps;
      const std::vector<uint32_t> judged = std::exchange(later_goals, open_goals(fabric_, state_));
      const auto run_serves = [&](uint32_t goal) {
        const bool has_way_later = std::ranges::count(judged, goal) != 0;
        return is_way_out(has_way_later ? rest.first(between) : rest, goal, has_way_later);
      };
      if (std::ranges::all_of(later_goals, run_serves)) continue;
      const ProgressSearch::Answer answer = progress_.from(state_, kStatesToJudgeAHang);
      if (answer == ProgressSearch::kImpossible) {
        met_ = ViolationKind::kStuck;
        taken_.resize(steps);
      }
      if (answer == ProgressSearch::kUndecided) {
        is_undecided = true;
        break;
      }
    }
    return met_ ? std::optional(make_trace(fabric_.program(), taken_, *met_)) : std::nullopt;
  }

  bool is_undecided = false;  // A state of the run may or may not be stuck.

 private:
  bool takes(Step step) { return passes(fabric_.apply(state_, taken_.emplace_back(step))); }

  bool passes(const Outcome& outcome) {
    if (outcome.kind == Outcome::kViolation) met_ = outcome.violation.kind;
    if (!outcome.ok()) return false;
    std::optional<Violation> broken = fabric_.broken_invariant(state_);
    if (!broken && fabric_.quiet(state_)) {
      if (fabric_.done(state_)) broken = fabric_.broken_final(state_);
      encode(state_, quiet_states_.emplace_back(taken_.size(), "").second);
    }
    if (broken) met_ = broken->kind;
    return !broken;
  }

  // Whether these steps are a way out of the present state. That is far cheaper to tell than to search for
  // one.
  bool is_way_out(std::span<const Step> steps, uint32_t goal, bool goes_on_from_end) const {
    State state = without_faults(fabric_.program(), state_);
    for (const Step step : steps) {
      if (is_never_a_way(fabric_.program(), step) || !fabric_.enabled(state, step)) return false;
      const Outcome outcome = fabric_.apply(state, step);
      if (!outcome.ok()) return false;
      if (is_progress(outcome, goal)) return true;
    }
    return goes_on_from_end;
  }

  void come_to_rest() {
    std::vector<Step> steps;
    for (uint64_t taken = 0; taken < kStepsToRest && !fabric_.quiet(state_); ++taken) {
      steps.clear();
      fabric_.list_all(state_, steps);
      const auto next = std::ranges::find_if(steps, [&](Step step) {
        return step.kind != StepKind::kThread && !is_fault(step.kind) &&
               !is_never_a_way(fabric_.program(), step);
      });
      if (next == steps.end() || !takes(*next)) return;
    }
  }

  const Fabric& fabric_;
  ProgressSearch progress_;
  State state_;
  std::vector<Step> taken_;
  std::vector<std::pair<size_t, std::string>> quiet_states_;  // Each after so many steps.
  std::optional<ViolationKind> met_;
};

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

Witnessed witness_of(const Program& written, const Program& searched, const Aim& aim,
                     std::span<const StepId> path) {
  const auto semantics = merged_semantics(searched, kSmallSteps);
  TraceMaker maker(*semantics);
  for (const StepId& step : path) maker({&step, 1}, false);
  Trace trace = std::move(maker).without_violation();
  if (!trace.packed.empty()) throw InputError("error: the run that was found is too long to show");
  if (!cut_at(semantics->fabric(), aim.point, trace))
    throw ReplayError("the run does not replay on the reference checker, which is a bug in ringcheck");
  const auto reaches_aim = [&](const Program& program) {
    Trace copy = trace;
    return cut_at(Fabric(program), aim.point, copy);
  };
  if (std::optional<Unreal> unreal = why_unreal(written, searched, trace, reaches_aim))
    return {.needs = std::move(unreal->needs)};
  RunJudge judge(*semantics);
  if (const std::optional<Trace> bad = judge.violation_in(trace)) {
    std::optional<Unreal> unreal = why_unreal(written, searched, *bad);
    if (!unreal) return {.violation = bad->violation.kind};
    if (unreal->needs.wants_room()) return {.needs = std::move(unreal->needs)};
  }
  if (judge.is_undecided) return {.may_hang = true};
  return {.trace = std::move(trace)};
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

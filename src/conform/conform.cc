// The fast search takes merged steps and knows no sequence numbers. So its run counts only if it is a real
// one, and its "no run" only if no violation cut a step short. Otherwise literal steps decide.
//
// A default bound that a run rests on is raised. Where there is no run, so is each that made a step wait, and
// receives may come late. A search that has stalled does not wait for its end with that, since its "no run"
// could not stand.
#include "conform/conform.h"

#include <fmt/core.h>

#include "base/error.h"
#include "compiler/pull/spell_out.h"
#include "conform/literal_search.h"
#include "job/replay.h"
#include "language/faults.h"
#include "reference/merged/merged.h"
#include "reference/trace/trace.h"

namespace ringcheck::conform {
namespace {

constexpr uint16_t kFirstWidth = 24;
constexpr uint16_t kFirstLoggedValues = 64;
constexpr uint16_t kMostLoggedValues = 16'384;
constexpr int kGrowth = 4;
constexpr uint64_t kStatesToGoFurther = 2'000;

Reductions first_reductions() {
  Reductions reductions = for_moves({}).without(Reduction::kDeadValues);
  reductions.for_cycles = false;
  reductions.logged_values = kFirstLoggedValues;
  reductions.widths.entries.fill(kFirstWidth);
  return reductions;
}

std::vector<Step> literal_steps(const compiler::NativeModel& model, std::span<const StepId> path) {
  const auto merged = merged_semantics(model.program, model.options.reductions);
  TraceMaker maker(*merged);
  spell_out(model, path, ViolationKind::kAssertion, std::ref(maker));
  return std::move(maker).without_violation().steps();
}

struct Confirmed {
  size_t steps = 0;  // Up to the last event.
  FaultCounts faults{};
};

// Follows the steps on the reference checker, with nothing of the search that found them. Nothing, if they
// lack an event.
std::optional<Confirmed> confirm(const Program& program, const Logs& logs, std::span<const Step> steps) {
  const Fabric fabric(program);
  State state;
  Positions positions(program.threads.size());
  Confirmed run;
  for (bool goes_on = fabric.start(state).ok(); total_of(positions) < logs.size(); ++run.steps) {
    if (!goes_on || run.steps == steps.size()) return {};
    const Step step = steps[run.steps];
    if (!fabric.enabled(state, step) || pass_event(fabric, logs, state, step, positions)) return {};
    goes_on = fabric.apply(state, step).ok();
  }
  std::ranges::transform(budgets_of(program), budgets_of(state), run.faults.begin(), std::minus());
  return run;
}

// What a search on one program has come to.
struct Judged {
  Searched found;
  std::optional<Confirmed> run;  // If it is explained.
  std::optional<Unreal> unreal;
};

Judged judge_steps(const Program& written, const Program& searched, const Logs& logs, Searched found,
                   std::vector<Step> steps) {
  if (found.end != Searched::kExplained) return {std::move(found)};
  const std::optional<Confirmed> run = confirm(searched, logs, steps);
  if (!run) return {std::move(found)};
  steps.resize(run->steps);
  const Trace trace{.opening = std::move(steps)};
  const auto has_events = [&](const Program& other) {
    return confirm(other, logs, trace.opening).has_value();
  };
  return {std::move(found), run, why_unreal(written, searched, trace, has_events)};
}

// Merged steps stop all threads at the first wrong event of one. Literal steps take the others further.
void take_further(Searched& found, Searched literal) {
  if (!std::ranges::equal(literal.furthest, found.furthest, std::greater_equal())) return;
  std::erase_if(found.alternatives, [&](const Alternative& other) {
    return literal.furthest[other.thread] != found.furthest[other.thread];
  });
  for (Alternative& other : literal.alternatives) keep_alternative(found, std::move(other));
  std::erase_if(found.suspects,
                [&](uint32_t thread) { return std::ranges::count(literal.suspects, thread) == 0; });
  found.furthest = std::move(literal.furthest);
}

Judged search_and_judge(const Program& written, const compiler::NativeModel& model, const Logs& logs,
                        const Watcher& goes_on, const GivesUp& gives_up) {
  Searched fast{.was_cut_short = true};
  std::vector<Step> steps;
  if (!model.initial_violation()) {
    fast = search(model, logs, goes_on, gives_up);
    if (fast.end != Searched::kExplained && (fast.end != Searched::kNoRun || gives_up(fast.reached)))
      return {std::move(fast)};
    steps = literal_steps(model, fast.path);
    Judged judged = judge_steps(written, model.program, logs, fast, steps);
    if (fast.end == Searched::kExplained && (!judged.unreal || judged.unreal->misnumbered.empty()))
      return judged;
  }
  const bool is_decided = fast.end == Searched::kNoRun && !fast.was_cut_short;
  uint64_t expanded = 0;
  Searched literal = search_literally(model.program, logs, steps, [&](uint64_t states, uint64_t events) {
    return is_decided ? ++expanded < kStatesToGoFurther : goes_on(fast.states + states, events);
  });
  if (is_decided && literal.end != Searched::kExplained) {
    take_further(fast, std::move(literal));
    return {std::move(fast)};
  }
  literal.states += fast.states;
  return judge_steps(written, model.program, logs, std::move(literal), std::move(steps));
}

// What a variant owes has no bearing on which runs it has, but turns reductions off.
Program without_duties(Program program) {
  program.invariants.clear();
  program.finals.clear();
  for (ProgressGoal& goal : program.goals) goal.is_watched = false;
  return program;
}

// The logs may cut off each run before it comes to a refusal, which is how a job learns that it needs late
// receives.
Needs needs_after(const Program& written, const Program& searched, const std::vector<bool>& reached) {
  Needs needs = needs_of(written, searched, reached);
  if (std::ranges::any_of(searched.queue_pairs,
                          [](const QueuePair& pair) { return pair.rnr_fails || pair.has_pieces(); }))
    needs.late_receives.merge(all_late_receives(searched));
  return needs;
}

std::string why_undecided(const Program& written, const std::optional<Unreal>& unreal) {
  if (!unreal) return "the reference checker rejects the run that was found, which is a bug in ringcheck";
  return unreal->misnumbered.empty() ? undecided_by(written, unreal->needs)
                                     : "no sequence numbers allow the run that was found";
}

}  // namespace

Answer hold_against(const Program& written, const Logs& logs, const Watcher& goes_on) {
  Reductions reductions = first_reductions();
  for (Bounds raised;;) {
    const compiler::NativeModel model(without_duties(with_bounds(written, raised)), {reductions}, {});
    const auto more_room = [&](const std::vector<bool>& reached) {
      const Needs needs = needs_after(written, model.program, reached);
      return needs.empty() ? raised : raise_bounds(written, raised, needs).value_or(raised);
    };
    auto [found, run, unreal] = search_and_judge(
        written, model, logs, goes_on, [&](const auto& reached) { return more_room(reached) != raised; });
    if (run && !unreal)
      return {.kind = Answer::kConforms, .searched = std::move(found), .faults = run->faults};
    if (found.end == Searched::kExplained) {
      const Bounds larger = unreal ? raise_bounds(written, raised, unreal->needs).value_or(raised) : raised;
      if (std::exchange(raised, larger) != larger) continue;
      return {.reason = why_undecided(written, unreal), .searched = std::move(found)};
    }
    if (found.end == Searched::kStopped) return {.searched = std::move(found)};
    if (found.end == Searched::kTooNarrow) {
      for (uint16_t& width : reductions.widths.entries)
        width = width > UINT16_MAX / kGrowth ? 0 : width * kGrowth;
    } else if (found.end == Searched::kLogIsFull) {
      if (reductions.logged_values == kMostLoggedValues)
        throw InputError("error: one step of the variant has too many events");
      reductions.logged_values *= kGrowth;
    } else if (Bounds larger = more_room(found.reached); larger != raised) {
      raised = std::move(larger);
    } else if (const Needs needs = needs_after(written, model.program, found.reached); needs.empty()) {
      ensure(found.end == Searched::kNoRun, "only a whole search rules out every run");
      if (!has_left_out_runs(model.program, found.reached))
        return {.kind = Answer::kDiffers, .searched = std::move(found)};
      return {.reason = "it may take strays or late loads that were not followed",
              .searched = std::move(found)};
    } else {
      return {.reason = undecided_by(written, needs), .searched = std::move(found)};
    }
  }
}

}  // namespace ringcheck::conform

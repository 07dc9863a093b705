// More room only adds runs. So a run with the default bounds stands. Where there is none, each default bound
// that made a step wait is raised, and receives may come late. A search that has stalled does not wait for
// its end with that, since its "no run" could not stand.
#include "conform/conform.h"

#include <fmt/core.h>

#include "base/error.h"
#include "compiler/pull/spell_out.h"
#include "language/faults.h"
#include "reference/merged/merged.h"

namespace ringcheck::conform {
namespace {

constexpr uint16_t kFirstWidth = 24;
constexpr uint16_t kFirstLoggedValues = 64;
constexpr uint16_t kMostLoggedValues = 16'384;
constexpr int kGrowth = 4;

Reductions first_reductions() {
  Reductions reductions = for_moves({}).without(Reduction::kDeadValues);
  reductions.for_cycles = false;
  reductions.logged_values = kFirstLoggedValues;
  reductions.widths.entries.fill(kFirstWidth);
  return reductions;
}

// Follows a path on the reference checker, with nothing of the search that found it.
class Confirmation {
 public:
  Confirmation(const Program& program, Reductions reductions, const Logs& logs)
      : merged_(merged_semantics(program, reductions)), logs_(logs), positions_(program.threads.size()) {
    fabric_.start(state_);
    merged_->start(nullptr, [&](const Transition& start) { pass(start); });
  }

  void follow(std::span<const StepId> steps) {
    for (const StepId id : steps)
      merged_->follow(State(state_), id, [&](const Transition& step) { pass(step); });
  }

  bool has_all_events() const {
    for (uint32_t thread = 0; thread < positions_.size(); ++thread) {
      if (positions_[thread] != logs_.of(thread).size()) return false;
    }
    return true;
  }

  FaultCounts faults() const {
    FaultCounts fired{};
    std::ranges::transform(budgets_of(fabric_.program()), budgets_of(state_), fired.begin(), std::minus());
    return fired;
  }

 private:
  void pass(const Transition& merged) {
    for (const Step step : merged.steps) {
      if (has_failed_) return;
      const std::optional<LoggedEvent> event = logged_event(fabric_, state_, step);
      if (event && positions_[step.actor] < logs_.of(step.actor).size() && logs_.cover(step.actor, *event)) {
        has_failed_ = !matches(logs_.of(step.actor)[positions_[step.actor]].event, *event);
        positions_[step.actor] += has_failed_ ? 0 : 1;
      }
      has_failed_ |= !fabric_.apply(state_, step).ok();
    }
  }

  const std::unique_ptr<Semantics> merged_;
  const Fabric& fabric_ = merged_->fabric();
  const Logs& logs_;
  State state_;
  Positions positions_;
  bool has_failed_ = false;
};

Answer confirmed(const compiler::NativeModel& model, const Logs& logs, Searched found) {
  Confirmation run(model.program, model.options.reductions, logs);
  spell_out(model, found.path, ViolationKind::kAssertion,
            [&](std::span<const StepId> steps, bool) { run.follow(steps); });
  if (!run.has_all_events())
    return {.reason = "the reference checker rejects the run that was found, which is a bug in ringcheck",
            .searched = std::move(found)};
  return {.kind = Answer::kConforms, .searched = std::move(found), .faults = run.faults()};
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

}  // namespace

Answer hold_against(const Program& written, const Logs& logs, const Watcher& goes_on) {
  Reductions reductions = first_reductions();
  for (Bounds raised;;) {
    const compiler::NativeModel model(with_bounds(written, raised), {reductions}, {});
    if (model.initial_violation())
      throw InputError(
          "error: every run of the variant begins with a violation, which `ringcheck check` shows");
    const auto more_room = [&](const std::vector<bool>& reached) {
      const Needs needs = needs_after(written, model.program, reached);
      return needs.empty() ? raised : raise_bounds(written, raised, needs).value_or(raised);
    };
    Searched found =
        search(model, logs, goes_on, [&](const auto& reached) { return more_room(reached) != raised; });
    if (found.end == Searched::kExplained) return confirmed(model, logs, std::move(found));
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

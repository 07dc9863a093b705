// The rules for steps that the user chose.
#include "job/numbered_search.h"
#include "job/rules/turn.h"
#include "reference/checker/checker.h"
#include "reference/trace/numbering.h"

namespace ringcheck::rules {
namespace {

JobVerdict verdict_on_reference(const Search& search, const ReferenceResult& found) {
  JobVerdict verdict = verdict_of(search.program, outcome_of(found));
  verdict.engine = search.engine;
  for (const Trace& trace : found.traces) verdict.violations.push_back(violated_in(*search.program, trace));
  if (!found.traces.empty()) verdict.trace = write_trace(found.traces[0]);
  return verdict;
}

}  // namespace

Move go_on_with_usual_steps(Turn& turn, std::optional<JobVerdict> verdict) {
  turn.next = {.build = turn.stage.facts.build};
  if (verdict && verdict->is(Verdict::kSafe)) turn.chosen = std::move(verdict);
  return Move::kGoOn;
}

Move judge_reference(Turn& turn) {
  if (turn.reference == nullptr) return Move::kPass;
  const ReferenceResult& found = *turn.reference;
  const Stage& stage = turn.stage;
  const Search& due = turn.due;
  Room& room = turn.next.room;
  JobVerdict verdict = verdict_on_reference(due, found);
  if (!room.raised.empty()) verdict = stage.for_job(std::move(verdict));
  const std::vector<bool> reached = verdict.reached();
  if (verdict.outcome.cause == Cause::kLeftOutRuns && room.follow_strays(due, *due.program, reached))
    return Move::kGoOn;
  const auto is_real = [&](const Trace& trace) { return why_misnumbered(*due.program, trace).empty(); };
  if (!due.numbered && !std::ranges::all_of(found.traces, is_real)) {
    turn.next.caution.numbered = true;
    return Move::kGoOn;
  }
  const bool may_be_false = std::ranges::any_of(found.traces, [&](const Trace& trace) {
    return !needs_of_trace(*stage.job, *due.program, trace).empty();
  });
  const Needs needs = stage.needs_after(verdict.outcome);
  const LeftOpen open{
      .undecided_depth = found.undecided_depth.value_or(UINT64_MAX),
      .runs = has_left_out_runs(*due.program, reached),
      .bounds = !needs.empty() || !unwatched_waits(*due.written, *due.program, kSmallSteps, reached).empty()};
  judge_depths(verdict, open);
  const bool stands = verdict.is(Verdict::kViolation) && !may_be_false;
  if (verdict.outcome.cause == Cause::kNone && stage.lists_kinds()) {
    // What this search left open may hold another kind.
    room.raise_or_bear(due, needs.waiting, turn.errands);
    room.follow_strays(due, *due.program, reached);
    room.raised.merge(Bounds(stage.facts.room.raised));  // An endless bound keeps the room that it had.
    if (room.raised != stage.facts.room.raised) {
      if (stands) turn.shown = std::move(verdict);
      return Move::kGoOn;
    }
  } else if (verdict.outcome.cause == Cause::kNone && stands) {
    // As in the usual steps, the first search's counts stand unless strays give a shorter violation.
    if (turn.chosen && turn.chosen->violations.at(0).depth <= verdict.violations[0].depth) {
      verdict = *turn.chosen;
      judge_depths(verdict, open);
    }
    if (room.follow_strays(due, *due.program, reached)) {
      turn.shown = turn.chosen = std::move(verdict);
      return Move::kGoOn;
    }
  }
  // The first round of the usual steps has runs that a search with late receives lacks.
  if (may_be_false || (verdict.is(Verdict::kSafe) && (!needs.empty() || !due.raised.empty())))
    return go_on_with_usual_steps(turn, std::move(verdict));
  turn.verdict = std::move(verdict);
  return Move::kPass;
}

}  // namespace ringcheck::rules

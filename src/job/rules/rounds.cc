// The rules for the end of a round, and for a `safe`.
#include <fmt/core.h>

#include "job/induction/copies.h"
#include "job/larger_bounds.h"
#include "job/rules/turn.h"
#include "job/second_search.h"
#include "language/held_clocks.h"
#include "language/length/length.h"
#include "language/tables/settings.h"
#include "merge/plan.h"
#include "report/result.h"

namespace ringcheck::rules {
namespace {

// A round at the defaults may meet a violation long before one with more room would. An attempt with `any`
// has no use for one.
bool has_last_resort(const Facts& now) {
  if (now.any || !now.waiting.empty() || now.phase != Facts::Phase::kUsual || now.room.raised.empty())
    return false;
  // The round without these was safe, or had a hang that they may end.
  return std::ranges::none_of(now.room.raised, [&](const auto& bound) {
    return (kind_of(bound.first) == kLateReceivesOfPair.name && !now.room.anticipates) ||
           kind_of(bound.first) == kCopiesOfPair.name;
  });
}

}  // namespace

Move go_on_in_round(Turn& turn) {
  const Stage& stage = turn.stage;
  Facts& next = turn.next;
  if (turn.outcome.verdict == Verdict::kSafe) {
    if (has_any_length(*stage.job) && !has_any_length(*turn.due.written)) {
      // The round's last search may lack this length's fair goals, and the code that fills these queues.
      if (needs_cycle_search(*turn.due.written) && !turn.is_alone) return Move::kAlone;
      next.room.ask_if_endless(turn.due, turn.needs.waiting, turn.errands);
    }
    next.open.add(turn.needs);
  }
  Round::Step step = stage.round().next(turn.outcome, turn.errands);
  if (const auto* goes_on = std::get_if<Round::GoesOn>(&step)) {
    next.round = goes_on->note;
    if (goes_on->explains_alarm) next.proofs.due = Proofs::kLevels;
    turn.whole = goes_on->whole;
    return Move::kGoOn;
  }
  auto& ends = std::get<Round::Ends>(step);
  const bool has_passed_limit =
      ends.verdict.outcome.cause == Cause::kStateLimit || ends.verdict.outcome.cause == Cause::kDepthLimit;
  if (has_passed_limit && ends.verdict.is_tallied)
    ends.verdict = stage.without_depth_of_proof(std::move(ends.verdict));
  turn.verdict = stage.for_job(std::move(ends.verdict));
  turn.maybe_stuck = ends.maybe_stuck;
  turn.speaks_for_larger = ends.speaks_for_larger;
  turn.needs = std::exchange(next.open, {});
  turn.needs.unsized = next.room.unsized;
  next.round.clear();
  return Move::kPass;
}

Move repeat_round_with_every_step(Turn& turn) {
  if (!turn.maybe_stuck || !may_hide_hangs(*turn.verdict.value().program, turn.due.compile.reductions))
    return Move::kPass;
  turn.next.caution.every_step = true;
  return Move::kGoOn;
}

Move follow_strays(Turn& turn) {
  const JobVerdict& verdict = turn.verdict.value();
  const bool follows = turn.next.phase != Facts::Phase::kLastResort &&
                       verdict.outcome.cause == Cause::kLeftOutRuns &&
                       turn.next.room.follow_strays(turn.due, *verdict.program, verdict.reached());
  return follows ? Move::kGoOn : Move::kPass;
}

Move take_last_resort(Turn& turn) {
  SearchOutcome& large = turn.verdict.value().outcome;
  Facts& now = turn.next;
  if (large.cause != Cause::kStateLimit && large.cause != Cause::kNoRoom) return Move::kPass;
  if (!has_last_resort(now)) {
    if (!now.waiting.empty()) large.reason += "; " + how_to_state(*turn.stage.job, now.waiting);
    if (!now.room.unsized.empty())
      large.reason += "; " + undecided_by(*turn.stage.job, {.unsized = now.room.unsized});
    return Move::kEnd;
  }
  now = {.build = now.build,
         .phase = Facts::Phase::kLastResort,
         .caution = {.pauses = now.caution.pauses, .every_step = now.caution.every_step},
         .wrap = now.wrap,
         .survey = now.survey,
         .untried = now.untried,
         .induction = now.induction,
         .too_large = {.cause = large.cause,
                       .reason = fmt::format("{} with {}", large.reason, with_values_of("", now.room.raised)),
                       .states = large.states,
                       .depth = large.depth},
         .reductions_of_too_large = turn.due.compile.reductions,
         .lead = now.lead};
  return Move::kGoOn;
}

Move raise_after_round(Turn& turn) {
  JobVerdict& verdict = turn.verdict.value();
  Facts& next = turn.next;
  Needs& open = turn.needs;
  if (open.empty() || (!verdict.is(Verdict::kSafe) && verdict.outcome.cause != Cause::kNoProof))
    return Move::kPass;
  if (next.phase == Facts::Phase::kChosen) return go_on_with_usual_steps(turn, std::move(verdict));
  if (next.phase == Facts::Phase::kLastResort || !open.wants_room() ||
      !next.room.raise(turn.due, open, turn.errands))
    return turn.end(turn.stage.undecided(std::move(verdict), open));
  if (open.late_receives.empty()) next.waiting = open.waiting;
  return Move::kGoOn;
}

// The usual steps have agreed with the chosen ones, whose counts were asked for.
Move confirm_what_it_covered(Turn& turn) {
  JobVerdict& safe = turn.verdict.value();
  if (safe.program->crashes > 0 && safe.reached()[Points::kProgress] && !turn.is_alone) return Move::kAlone;
  if (turn.chosen && turn.reference == nullptr) {
    // Later rounds have more runs, so what they reached of the variant's own code and covers counts too.
    const std::vector<bool> reached = safe.reached();
    safe = *turn.chosen;
    const Points& points = safe.program->points;
    const auto add = [&](uint32_t point) { safe.outcome.coverage.at(point) |= reached.at(point) ? 1 : 0; };
    for (const Points::Statement& statement : points.statements) add(statement.point);
    for (const Points::Goal& cover : points.goals) add(cover.point);
  }
  confirm_coverage(safe, turn.errands);
  return Move::kPass;
}

Move search_fair_cycles(Turn& turn) {
  const Stage& stage = turn.stage;
  if (!needs_cycle_search(*stage.job)) return Move::kPass;
  if (!turn.is_alone) return Move::kAlone;
  add_cycles(turn.verdict.value(), turn.errands.judge_cycles({stage.job->variant, stage.facts.room.raised,
                                                              stage.round().due().compile.reductions,
                                                              stage.options.limits.max_states, true}));
  return Move::kPass;
}

Move search_second_time(Turn& turn) {
  if (turn.stage.options.second_search && turn.reference == nullptr)
    turn.verdict = after_second_search(std::move(turn.verdict.value()));
  return Move::kPass;
}

Move look_past_stated_bounds(Turn& turn) {
  JobVerdict& safe = turn.verdict.value();
  if (turn.chosen) return Move::kPass;
  if (turn.speaks_for_larger) safe.larger = try_larger_bounds(*turn.stage.job, safe, turn.errands);
  // Forms can only clear a bound. A violation needs a length, which is the job's own if it has one.
  const bool is_cleared = !safe.larger.empty() && std::ranges::all_of(safe.larger, &LargerSearch::clears);
  if (has_any_length(*turn.stage.job) && !is_cleared && !waits_of(*safe.program, safe.reached()).empty()) {
    const std::optional<Program> fixed = with_fixed_length(*turn.stage.submitted);
    for (LargerSearch& found :
         fixed ? try_larger_bounds(*fixed, safe, turn.errands) : std::vector<LargerSearch>()) {
      if (found.verdict != Verdict::kViolation) continue;
      std::erase_if(safe.larger, [&](const LargerSearch& other) { return other.settings == found.settings; });
      safe.larger.push_back(std::move(found));
    }
  }
  // Those searches see no cycles.
  std::erase_if(safe.larger, [&](const LargerSearch& larger) {
    return safe.cycle_states && larger.verdict == Verdict::kSafe;
  });
  return Move::kPass;
}

}  // namespace ringcheck::rules

// The rules that make one search again, in other steps or with more room.
#include <fmt/core.h>

#include "job/rules/turn.h"
#include "language/length/length.h"
#include "merge/plan.h"

namespace ringcheck::rules {
namespace {

constexpr uint64_t kStatesOfACompile = 4'000;

void note_lead(Turn& turn) {
  turn.next.lead = fmt::format("a proof had met a violation ({}), and this search was for its trace",
                               name_of(turn.outcome.violation.value().kind));
}

}  // namespace

void Turn::forget_outcome() {
  next = stage.facts;
  next.alone.clear();
  next.parked.reset();
  unsettled.reset();
}

Move Turn::end_before(Facts facts) {
  const Stage before = stage.with(std::move(facts));
  verdict = before.concluded(before.cut_short({.cause = outcome.cause,
                                               .reason = outcome.reason,
                                               .recoveries = outcome.recoveries,
                                               .workers = outcome.workers},
                                              false));
  return Move::kDone;
}

Move Turn::give_up() {
  next.lost_states += outcome.states + kStatesOfACompile;
  next.given_up = {outcome.states, outcome.depth};
  return Move::kGoOn;
}

// Whoever stops a search may know only how far it got, and what random runs had found.
Move end_if_stopped(Turn& turn) {
  if (!turn.is_stopped) return Move::kPass;
  SearchOutcome outcome = turn.outcome;
  const std::optional<FoundViolation> found = std::exchange(outcome.violation, {});
  outcome.verdict = Verdict::kIncomplete;
  if (const std::optional<SearchOutcome>& parked = turn.next.parked) {
    outcome = {.cause = outcome.cause,
               .reason = outcome.reason,
               .states = parked->states,
               .depth = parked->depth,
               .recoveries = std::max(outcome.recoveries, parked->recoveries),
               .workers = std::max(outcome.workers, parked->workers)};
  }
  JobVerdict verdict = turn.stage.cut_short(outcome, !outcome.level_widths.empty());
  verdict.awaits_cycles = turn.stage.facts.alone == kCyclesName;
  if (verdict.awaits_cycles) verdict.outcome.reason = undecided_cycles(outcome.reason);
  if (!found) return turn.end(std::move(verdict));
  if (turn.keep(turn.due, {.verdict = Verdict::kViolation, .violation = found})) {
    verdict.outcome.reason +=
        fmt::format("; random runs had met a violation ({}) that may not be real", name_of(found->kind));
  } else {
    verdict.fall_back_on(turn.shown.value());
  }
  return turn.end(std::move(verdict));
}

Move end_if_unsound(Turn& turn) {
  if (turn.outcome.cause != Cause::kUnsound || turn.outcome.violation) return Move::kPass;
  return turn.end(turn.stage.cut_short(turn.outcome));
}

// Nothing else of the outcome is read, since runs end a proof at a moment that depends on timing.
bool keep_find_of_proof(Turn& turn) {
  FoundViolation found = turn.outcome.violation.value();
  found.minimal = false;
  found.is_of_runs = true;
  const auto [states, depth] = turn.next.proofs.opening;
  return !turn.keep(turn.due, {.verdict = Verdict::kViolation,
                               .states = states,
                               .depth = depth,
                               .violation = std::move(found),
                               .unordered = turn.outcome.unordered});
}

// A trace that does not stand is a mere alarm.
Move keep_find_beside_proof(Turn& turn) {
  const std::optional<FoundViolation>& found = turn.outcome.violation;
  if (!turn.due.is_proof() || !found || !found->is_of_runs) return Move::kPass;
  if (!keep_find_of_proof(turn)) turn.next.proofs.heed_alarm(turn.due, {.violation = found});
  return Move::kGoOn;
}

Move widen_queues(Turn& turn) {
  return turn.next.widths.must_repeat(turn.due, turn.outcome, turn.errands) ? Move::kGoOn : Move::kPass;
}

// Levels can have hundreds of times the states of a proof, and have a limit only once the job has a trace.
Move trace_by_proof(Turn& turn) {
  const Stage& stage = turn.stage;
  if (!turn.due.is_proof() || !turn.outcome.violation || !stage.searches_whole() ||
      turn.outcome.states <= stage.options.proofs.states_before_trace)
    return Move::kPass;
  if (turn.due.limits.traces) return keep_find_of_proof(turn) ? Move::kGoOn : Move::kPass;
  Proofs after = turn.next.proofs;
  after.heed_alarm(turn.due, turn.outcome);
  if (after.due != Proofs::kLevels) return Move::kPass;
  turn.next.proofs.due = Proofs::kCareful;
  turn.next.proofs.in_order = true;
  note_lead(turn);
  return Move::kGoOn;
}

Move try_another_proof(Turn& turn) {
  const SearchOutcome& outcome = turn.outcome;
  if (!turn.due.is_proof()) return Move::kPass;
  const bool moves_on = turn.next.proofs.moves_on(turn.due, outcome);
  if (turn.next.proofs.due == Proofs::kLevels && outcome.violation && !has_any_length(*turn.due.program))
    note_lead(turn);
  return moves_on ? Move::kGoOn : Move::kPass;
}

Move take_counts(Turn& turn) {
  Facts& next = turn.next;
  turn.needs = turn.stage.needs_after(turn.outcome);
  next.room.unsized.insert(turn.needs.unsized.begin(), turn.needs.unsized.end());
  next.proofs.take(turn.due, turn.outcome, turn.stage.facts.widths, turn.stage.options.proofs);
  if (has_any_length(*turn.stage.job)) next.proofs.opening.depth = 0;  // It is of another length.
  if (next.room.endless_raises == 0)
    next.room.first_states = std::max(next.room.first_states, turn.outcome.states);
  if (turn.outcome.verdict == Verdict::kSafe && turn.due.part == kNone) next.lead.clear();
  return Move::kPass;
}

// The depth that bounds a search for a shorter violation is counted in its steps, so shorten_by_hang()
// settles what that one leaves open.
Move pause_after_lost_hope(Turn& turn) {
  const Search& due = turn.due;
  if (turn.shortens() || !turn.stage.is_hopeful() ||
      (!turn.outcome.undecided_depth && turn.outcome.cause != Cause::kMaybeStuck))
    return Move::kPass;
  turn.next.caution.pauses = true;
  if (turn.next.kept) turn.next.kept->found().minimal = false;
  // A proof by finite runs would raise the same alarm again.
  if (!due.is_proof() && turn.stage.facts.proofs.due == Proofs::kLevels &&
      Plan(*due.program, for_proof(due.compile.reductions)).cuts == Cuts::kWaysOut)
    turn.next.proofs.due = Proofs::kLevels;
  return Move::kGoOn;
}

// After a search of forms, the round first goes on with fixed lengths and further refinements.
Move take_every_step(Turn& turn) {
  const Search& due = turn.due;
  const bool has_find = turn.outcome.violation && due.aim != Search::Aim::kProve;
  if (turn.shortens() || has_find || turn.outcome.cause != Cause::kMaybeStuck ||
      has_any_length(*due.program) || !may_hide_hangs(*due.program, due.compile.reductions))
    return Move::kPass;
  turn.next.caution.every_step = true;
  return Move::kGoOn;
}

// The round's earlier searches stand: where no step waited, more room changes nothing.
Move raise_at_wait(Turn& turn) {
  if (!has_reached_stop(turn.due.limits, turn.outcome)) return Move::kPass;
  turn.next.room.raise_or_bear(turn.due, turn.needs.waiting, turn.errands);
  turn.next.room.heed_missed_recvs(turn.due, turn.outcome);
  return turn.give_up();
}

// A search that cannot give a `safe` has a budget too.
Move leave_opening(Turn& turn) {
  const Stage& stage = turn.stage;
  Facts& next = turn.next;
  if (turn.outcome.cause != Cause::kStateLimit ||
      turn.due.limits.max_states >= stage.round().due().limits.max_states ||
      next.phase == Facts::Phase::kLastResort)
    return Move::kPass;
  if (!stage.may_prove())
    return turn.end(stage.undecided(stage.cut_short(turn.outcome),
                                    {.waiting = next.waiting, .unsized = next.room.unsized}));
  const bool has_waited = !next.room.raised.empty();
  if (next.round.empty() && !has_any_length(*stage.job))
    next.room.anticipate(turn.due, turn.needs.late_receives);
  return has_waited ? turn.give_up() : Move::kGoOn;
}

}  // namespace ringcheck::rules

// The rules for a search that has met a violation. It counts only once its trace has replayed and stands.
#include <fmt/core.h>

#include "job/numbered_search.h"
#include "job/rules/turn.h"

namespace ringcheck::rules {
namespace {

using Phase = Facts::Phase;

constexpr uint64_t kNumberedStatesToShorten = 500'000;

// Of two that are as deep, one that a search by levels ended at is the better.
bool is_shorter(const FoundViolation& found, const FoundViolation& other) {
  return std::pair(found.depth, !found.minimal) < std::pair(other.depth, !other.minimal);
}

// Pauses and numbers make more steps of the same run, and so does the lack of a proof's reductions. A search
// by levels that has the kept run among its own has thus found none that is longer.
bool recounts(const Turn& turn, const Kept& kept) {
  const Caution& now = turn.next.caution;
  return !turn.shortens() && !left_open_by(turn.outcome).levels &&
         (kept.caution.pauses != now.pauses || kept.caution.numbered != now.numbered ||
          kept.reductions.is_for_proof());
}

// A brief search comes first, so that a deep violation is shown before a long one can fail.
void take_outcome_with_numbers(Turn& turn) {
  turn.forget_outcome();
  Search brief = turn.due;
  uint64_t& most = brief.limits.max_states;
  most = std::min(most, turn.next.kept ? kNumberedStatesToShorten : kFirstNumberedStates);
  turn.outcome = turn.errands.search_numbered(brief);
  const bool was_cut =
      !turn.next.kept && turn.outcome.cause == Cause::kStateLimit && most < turn.due.limits.max_states;
  turn.was_brief = was_cut && turn.outcome.violation;
  if (was_cut && !turn.was_brief) turn.outcome = turn.errands.search_numbered(turn.due);
  turn.has_numbers = true;
}

}  // namespace

std::optional<Replayed> Turn::keep(const Search& searched, SearchOutcome found) {
  Replayed replayed = errands.replay(searched, found.violation.value());
  if (!replayed.violation) return replayed;
  next.kept = {found, next.room.raised, next.caution, searched.compile.reductions};
  next.kept->outcome.first_levels.clear();
  shown = stage.violated(std::move(found), std::move(replayed));
  shown->survey = next.survey;
  return {};
}

Move keep_violation(Turn& turn) {
  const std::optional<FoundViolation>& found = turn.outcome.violation;
  const std::optional<Kept>& kept = turn.next.kept;
  if (!found || turn.due.aim == Search::Aim::kProve) return Move::kPass;
  if (!kept || is_shorter(*found, kept->found()) || recounts(turn, *kept))
    turn.unsettled = turn.keep(turn.due, turn.outcome);
  return Move::kPass;
}

// The job first takes the steps that the reference checker has too, so that the outcome of that checker can
// stand for that of such a search.
Move search_with_numbers(Turn& turn) {
  Facts& next = turn.next;
  if (!turn.unsettled || turn.unsettled->cause != Cause::kLeftOutRuns || turn.has_numbers) return Move::kPass;
  if (next.caution.numbered) {
    if (!turn.is_alone) return Move::kAlone;
    take_outcome_with_numbers(turn);
    return Move::kAgain;
  }
  next.caution.take_numbers();
  if (turn.shortens()) next.phase = Phase::kUsual;
  if (next.kept) {
    next.kept->found().minimal = false;
    next.kept->outcome.undecided_depth.reset();
  }
  next.proofs.due = Proofs::kLevels;
  return Move::kGoOn;
}

Move raise_for_trace(Turn& turn) {
  if (!turn.unsettled) return Move::kPass;
  const Stage& stage = turn.stage;
  Facts& next = turn.next;
  Needs& needs = turn.unsettled->needs;
  if (needs.empty())
    return turn.end(stage.without_trace(turn.outcome, turn.unsettled->cause, turn.unsettled->obstacle));
  if (next.phase == Phase::kChosen) return go_on_with_usual_steps(turn, {});
  if (next.phase == Phase::kLastResort || !needs.unsized.empty() ||
      !next.room.raise(turn.due, needs, turn.errands)) {
    return turn.end(next.kept ? stage.replay_kept(*next.kept, turn.errands)
                              : stage.undecided(stage.cut_short(turn.outcome), needs));
  }
  const FoundViolation& found = turn.outcome.violation.value();
  next.lead =
      fmt::format("a search had found a violation ({}) at depth {}, which {} may end", name_of(found.kind),
                  found.depth, needs.late_receives.empty() ? "more room" : "a late `post_recv`");
  // Late receives make another program, of which the round's proofs say nothing.
  if (!needs.late_receives.empty() && !next.kept) next.round.clear();
  if (!needs.waiting.empty() && next.room.endless_raises > 0) next.waiting = needs.waiting;
  return Move::kGoOn;
}

}  // namespace ringcheck::rules

// The rules for a job that has a violation, where all that is left is to find the shortest.
#include <fmt/core.h>

#include "compiler/expander/late_hangs.h"
#include "job/rules/turn.h"
#include "merge/plan.h"
#include "report/result.h"
#include "report/words.h"

namespace ringcheck::rules {
namespace {

// The search for a hidden hang may have this many states, or as many as the search before it had.
constexpr uint64_t kStatesForHangs = 1'000'000;
// Likewise the search for a shorter violation by a stray, or this many times as many.
constexpr uint64_t kGrowthByStrays = 16;

uint32_t kept_depth(const Turn& turn) { return turn.next.kept.value().found().depth; }

bool seeks_hang(const Turn& turn) { return turn.stage.facts.caution.states_for_hangs != 0; }

// Whether it has seen all that is less deep, but for what the default bounds held back.
bool has_seen_all(const Turn& turn) {
  const Cause cause = turn.outcome.cause;
  return cause == Cause::kNone || cause == Cause::kMaybeStuck ||
         (turn.due.aim == Search::Aim::kShorten && cause == Cause::kDepthLimit);
}

bool may_go_on(const Turn& turn) {
  return (turn.shortens() || turn.next.phase == Facts::Phase::kUsual) && kept_depth(turn) > 0;
}

// Whether levels have come as deep as the kept violation, with nothing held back.
bool has_come_to_kept(const Turn& turn) {
  return has_seen_all(turn) && (turn.due.aim == Search::Aim::kShorten || turn.outcome.violation);
}

// Whether a search with every step could meet a hang before that depth, though this one did not. Random
// runs may have met one that this search met only later.
bool could_show_hang_sooner(const Search& search, const SearchOutcome& outcome, uint32_t depth) {
  const Program& program = *search.program;
  const Reductions reductions = search.compile.reductions;
  return !reductions.is_off(Reduction::kEagerSteps) &&
         (needs_of(program, reductions) & Preserved::kFairRuns) == 0 &&
         ((has_avoidable_end(program) && outcome.undecided_depth.value_or(depth) < depth) ||
          least_depth_of_late_hang(outcome.coverage, outcome.first_levels) < std::max(depth, outcome.depth));
}

LeftOpen left_open_by_kept(const Turn& turn) { return left_open_by(turn.next.kept.value().outcome); }

JobVerdict verdict_of_kept(Turn& turn) {
  return turn.shown ? *std::exchange(turn.shown, {})
                    : turn.stage.replay_kept(turn.next.kept.value(), turn.errands);
}

// A violation may have been found in an earlier search than the one that got furthest.
void take_end_of_search(const Turn& turn, JobVerdict& verdict) {
  SearchOutcome& own = verdict.outcome;
  own.cause = turn.outcome.cause;
  own.reason = turn.outcome.reason;
  if (own.cause == Cause::kNone) return;
  JobVerdict later = turn.stage.cut_short(turn.outcome, !turn.outcome.level_widths.empty());
  if (later.outcome.states <= own.states) return;
  verdict.is_tallied &= later.is_tallied;
  own.states = later.outcome.states;
  own.depth = later.outcome.depth;
  own.digest = later.outcome.digest;
  own.transitions = later.outcome.transitions;
  own.level_widths = std::move(later.outcome.level_widths);
}

}  // namespace

// A limit in states alone would be hours where states are dear.
Move settle_for_kept(Turn& turn) {
  const SearchOutcome& outcome = turn.outcome;
  const Stage& stage = turn.stage;
  const uint64_t most = stage.options.limits.max_states;
  const bool is_at_own_limit = outcome.states > most && turn.due.limits.max_states == most;
  const bool is_spent =
      outcome.cause == Cause::kStateLimit && outcome.states > stage.states_to_shorten() && !is_at_own_limit;
  if (is_spent && stage.needs_price()) {
    turn.next.work_per_state = turn.errands.price_states(turn.due);
    if (stage.with(turn.next).states_to_shorten() >= std::min(outcome.states, most)) return Move::kGoOn;
  }
  turn.next.shortening_states += outcome.states;
  if (!is_spent) return Move::kPass;
  JobVerdict verdict = verdict_of_kept(turn);
  if (verdict.violations.empty()) return turn.end(std::move(verdict));
  take_end_of_search(turn, verdict);
  verdict.outcome.reason =
      fmt::format("the search for a shorter trace ended after {}; `--trace shortest` goes on",
                  counted(turn.next.shortening_states, "state"));
  judge_depths(verdict, {.levels = true});
  return turn.end(std::move(verdict));
}

// So the job takes the room and the late receives that its first searches call for, and seldom needs two
// large ones.
Move repeat_beside_kept(Turn& turn) {
  const SearchOutcome& outcome = turn.outcome;
  Room& room = turn.next.room;
  if (turn.shortens() || turn.next.phase == Facts::Phase::kLastResort) return Move::kPass;
  if (outcome.cause == Cause::kStopPoint) {
    room.raise_or_bear(turn.due, turn.needs.waiting, turn.errands);
    room.heed_missed_recvs(turn.due, outcome);
  } else if (outcome.cause == Cause::kStateLimit &&
             (turn.was_brief || turn.due.limits.max_states < turn.stage.options.limits.max_states)) {
    room.anticipate(turn.due, turn.needs.late_receives);
  } else {
    return Move::kPass;
  }
  return turn.give_up();
}

Move shorten_with_room(Turn& turn) {
  const Search& due = turn.due;
  Needs& needs = turn.needs;
  needs.unsized.clear();
  needs.add({.waiting = unwatched_waits(*due.written, *due.program, due.compile.reductions,
                                        reached_in(*due.program, turn.outcome))});
  // Smaller steps wait at bounds where nobody can tell, and the search before them met no wait that matters.
  if (seeks_hang(turn)) needs = {};
  if (!may_go_on(turn) || needs.empty() || (!has_seen_all(turn) && turn.outcome.cause != Cause::kStopPoint))
    return Move::kPass;
  Room& room = turn.next.room;
  // The first violation's search sets the budget, whatever was raised to find it.
  if (!turn.shortens()) {
    room.endless_raises = 0;
    room.first_states = turn.outcome.states;
  }
  turn.next.phase = Facts::Phase::kShorten;
  return room.raise(due, needs, turn.errands) ? Move::kGoOn : Move::kPass;
}

Move shorten_by_hang(Turn& turn) {
  const uint32_t depth = kept_depth(turn);
  const bool lost_hope = turn.stage.is_hopeful() && turn.outcome.undecided_depth.value_or(depth) < depth;
  if (!may_go_on(turn) || !has_come_to_kept(turn) || !turn.needs.empty() ||
      (!lost_hope && !could_show_hang_sooner(turn.due, turn.outcome, depth)))
    return Move::kPass;
  Facts& next = turn.next;
  next.phase = Facts::Phase::kShorten;
  next.caution.pauses |= lost_hope;
  if (!lost_hope) next.caution.states_for_hangs = std::max(kStatesForHangs, turn.outcome.states);
  // That search settles what this one left undecided.
  if (Kept& kept = next.kept.value(); std::exchange(kept.outcome.undecided_depth, {}))
    kept.found().minimal = true;
  if (turn.shown) judge_depths(*turn.shown, {.undecided_depth = 0});
  return Move::kGoOn;
}

Move shorten_by_strays(Turn& turn) {
  const Program& program = *turn.due.program;
  Facts& next = turn.next;
  const bool is_chosen = next.phase == Facts::Phase::kChosen;
  if (!(is_chosen || (may_go_on(turn) && turn.needs.empty())) || !has_come_to_kept(turn) ||
      !next.room.follow_strays(turn.due, program, reached_in(program, turn.outcome)))
    return Move::kPass;
  if (!is_chosen) next.phase = Facts::Phase::kShorten;
  next.caution.states_for_hangs = 0;  // Smaller steps would make a stray's violation seem deeper.
  if (next.room.states_for_strays == 0)
    next.room.states_for_strays = std::max(kStatesForHangs, kGrowthByStrays * turn.outcome.states);
  LeftOpen open = left_open_by_kept(turn);
  open.runs = true;
  if (turn.shown) judge_depths(*turn.shown, open);
  return Move::kGoOn;
}

Move end_with_kept(Turn& turn) {
  const SearchOutcome& outcome = turn.outcome;
  const Program& program = *turn.due.program;
  const Room& room = turn.next.room;
  const bool saw_all = has_seen_all(turn);
  LeftOpen open = left_open_by_kept(turn);
  open.undecided_depth = std::min<uint64_t>(
      open.undecided_depth, seeks_hang(turn) && !saw_all ? 0 : outcome.undecided_depth.value_or(UINT32_MAX));
  open.runs = has_left_out_runs(program, reached_in(program, outcome)) ||
              (room.states_for_strays != 0 && !saw_all && turn.needs.empty());
  open.bounds = !saw_all || !turn.needs.empty() || !room.unsized.empty();
  JobVerdict verdict = verdict_of_kept(turn);
  if (verdict.violations.empty()) return turn.end(std::move(verdict));
  const bool shortened = turn.due.aim == Search::Aim::kShorten;
  if (!shortened && outcome.verdict == Verdict::kSafe) {
    verdict.outcome.cause = Cause::kMissed;
    verdict.outcome.reason = kMissedReason;
  } else if (!shortened || is_for_want_of_means(outcome.cause)) {
    take_end_of_search(turn, verdict);
  }
  judge_depths(verdict, open);
  return turn.end(std::move(verdict));
}

}  // namespace ringcheck::rules

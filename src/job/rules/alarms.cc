// The rules for a proof in no order that has raised an alarm. Timing decides which alarm comes first, but not
// where the job ends up.
//
// Take the proof's marks as fixed, and let G be its graph with endless room. A proof ends at the first batch
// that reaches a stop point, so each state that it expands is in G. A wait therefore shows that G needs more
// than that bound gives, and a queue that is too narrow likewise. The answer is always one step up a fixed
// ladder: all bounds of that declaration are doubled, or all widths. No step is taken that G does not need,
// so in whichever order the waits come, they end at the least steps that suffice. If G has any other alarm,
// or needs more steps than a ladder has, no order ends in a proof. The job then goes back to the room that it
// had before the first step, and makes the proof in order.
//
// So the plan reads one bit of all those tries, which depends on the variant alone. A wrong step could cost
// time or change a digest, but never a verdict: a `safe` has had no alarm at all.
#include <set>

#include "job/rules/turn.h"
#include "language/length/length.h"
#include "language/tables/settings.h"

namespace ringcheck::rules {
namespace {

constexpr uint32_t kStepsOfALadder = 4;  // A bound that needs more may be endless.

// The pilot sizes receives only once a notice has waited. So that is the first step of their ladder, which it
// works out from the first room, whatever other steps have been taken.
void size_receives(Turn& turn, const std::string& ladder) {
  const Tries& tries = turn.next.tries.value();
  if (kind_of(ladder) != kNoticesOfPair.name || tries.steps.at(ladder) != 1 || turn.due.part != kNone) return;
  const auto is_of_ladder = [&](const auto& bound) { return family_of(bound.first) == ladder; };
  Bounds& raised = turn.next.room.raised;
  Bounds room = tries.raised;
  for (const auto& bound : raised) {
    if (is_of_ladder(bound)) room[bound.first] = bound.second;
  }
  const Bounds needed = turn.errands.fly_pilot(turn.stage.job->variant, room).needed;
  for (const auto& bound : needed) {
    if (is_of_ladder(bound)) raised[bound.first] = std::max(raised[bound.first], bound.second);
  }
}

// False if the alarm is not one of room, or if there is no more.
bool take_steps(Turn& turn) {
  const Search& due = turn.due;
  Facts& next = turn.next;
  if (!has_reached_stop(due.limits, turn.outcome) || has_any_length(*turn.stage.job)) return false;
  const std::vector<bool> reached = reached_in(*due.program, turn.outcome);
  if (!missed_recvs(*due.program, reached).empty()) return false;
  const std::vector<DefaultBound> bounds = default_bounds(*due.written, *due.program);
  // Other parts have the other elements of a declaration.
  const auto ladder_of = [&](const DefaultBound& bound) {
    return due.part == kNone ? family_of(bound.name) : bound.name;
  };
  std::set<std::string> ladders;
  for (const DefaultBound& bound : bounds) {
    if (reached[bound.point] && bound.is_visible) return false;
    if (reached[bound.point]) ladders.insert(ladder_of(bound));
  }
  for (const std::string& ladder : ladders) {
    if (++next.tries.value().steps[ladder] > kStepsOfALadder) return false;
  }
  for (const DefaultBound& bound : bounds) {
    if (bound.is_visible || !ladders.contains(ladder_of(bound))) continue;
    const std::optional<uint32_t> larger = larger_value(bound.name, bound.value);
    if (!larger) return false;
    next.room.raised[bound.name] = std::max(next.room.raised[bound.name], *larger);
  }
  for (const std::string& ladder : ladders) size_receives(turn, ladder);
  if (reached[Points::kTooNarrow]) ++next.widths.doublings;
  return can_be_searched(*due.written, next.room.raised);
}

// A small proof starts without a pilot, and one pilot spares it many steps. Any alarm calls for it, since
// timing decides which is the first.
bool is_changed_by_pilot(Turn& turn) {
  if (turn.next.is_piloted || !turn.stage.searches_whole()) return false;
  fly_pilot(turn);
  const Facts& before = turn.stage.facts;
  return turn.next.room.raised != before.room.raised || turn.next.proofs.in_order;
}

}  // namespace

// Timing also decides whether random runs meet a violation before the proof ends. One that stands is only
// shown, and they meet it again beside the proof in order. Any other must change nothing.
Move answer_alarm_in_no_order(Turn& turn) {
  const SearchOutcome& outcome = turn.outcome;
  Facts& next = turn.next;
  if (!outcome.unordered || !has_alarm(turn.due, outcome)) {
    next.tries.reset();
    return Move::kPass;
  }
  const bool has_find = outcome.violation && outcome.violation->is_of_runs;
  const bool stands = has_find && keep_find_of_proof(turn);
  next.kept.reset();
  const bool is_piloted_anew = (stands || !has_find) && is_changed_by_pilot(turn);
  if (is_piloted_anew) {
    next.tries.reset();
    return Move::kGoOn;
  }
  if (!next.tries) next.tries = {.raised = next.room.raised, .doublings = next.widths.doublings};
  next.tries->shuns_runs |= has_find;
  if (has_find ? !stands : take_steps(turn)) return Move::kGoOn;
  next.room.raised = next.tries->raised;
  next.widths.doublings = next.tries->doublings;
  next.tries.reset();
  next.proofs.heed_alarm(turn.due, {.cause = outcome.cause, .unordered = true});
  return Move::kGoOn;
}

}  // namespace ringcheck::rules

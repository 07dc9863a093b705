// A job of a very long fixed length first tries a proof for every length, which can take 100,000 times fewer
// states. With its own number in place of `any`, that variant is the job, so its `safe` is the job's.
// Anything else is dropped unread, since it may be of another length, and the job goes on where it was.
#include "base/wire.h"
#include "job/final_progress.h"
#include "job/length/points.h"
#include "job/rules/turn.h"
#include "language/held_clocks.h"

namespace ringcheck::rules {
namespace {

constexpr uint64_t kLeastMessagesForAny = 100'000;
constexpr uint64_t kShareOfAny = 50;  // Of the job's states. A form costs several times as much as one.
constexpr uint64_t kMostStatesForAny = 20'000'000;
constexpr uint64_t kStatesOfAQuickProof = 200'000'000;

Facts facts_before(const Turn& turn) {
  return wire::decode<Facts>(turn.stage.facts.any.value().before).value();
}

// Forms also have the covers that the job's own length folds away.
void forget_covers_of_other_lengths(JobVerdict& verdict) {
  const Program& own = *verdict.job;
  std::vector<uint8_t> is_dead(own.points.count);
  for (const Points::Goal& cover : own.points.goals) is_dead[cover.point] = 1;
  for (const Property& cover : own.covers) is_dead[cover.point] = 0;
  for (const Thread& thread : own.threads) {
    for (const Instruction& at : thread.code) {
      if (at.code == Code::kReach) is_dead[at.number] = 0;
    }
  }
  std::vector<uint8_t> dead(verdict.program->points.count);
  add_points(own, is_dead, *verdict.program, dead);
  for (size_t point = 0; point < dead.size(); ++point) {
    if (dead[point] != 0) verdict.outcome.coverage.at(point) = 0;
  }
}

// A proof for every length counts what a run of any one has reached. Here only the job's own will do. Gives
// false if a cover is left open.
bool keep_what_own_length_covers(JobVerdict& verdict, const Errands& errands) {
  LengthFacts& length = verdict.length.value();
  forget_covers_of_other_lengths(verdict);
  length.assumptions.clear();
  length.claims.clear();
  std::erase_if(length.short_points,
                [](const ShortPoint& point) { return point.kind != ShortPoint::kCover; });
  for (ShortPoint& point : length.short_points) point.reached = false;
  const std::vector<Points::Goal>& covers = verdict.program->points.goals;
  const std::vector<bool> allowed = verdict.reached();
  std::vector<uint32_t>& open = length.possible_covers;
  open.clear();
  for (uint32_t cover = 0; cover < covers.size(); ++cover) {
    if (allowed[covers[cover].point]) open.push_back(cover);
  }
  if (!open.empty())
    open = errands.seek_covers(verdict.program->variant, with_bounds(verdict.job->variant, verdict.raised),
                               open);
  return open.empty();
}

// Then it is worth its time, to settle a cover.
bool has_quick_proof(const Facts& own, uint64_t max_states) {
  const uint64_t states = own.survey.value().states;
  return states != 0 && !own.survey->violation &&
         states <= std::min(max_states / kShareOfAny, kStatesOfAQuickProof);
}

}  // namespace

bool needs_any_length(const Stage& stage) {
  const Facts& facts = stage.facts;
  return facts.survey && !facts.survey->length.empty() && !facts.has_tried_any && !facts.kept &&
         !facts.wrap.tried.violation && facts.phase == Facts::Phase::kUsual &&
         final_progress(*stage.job) >= kLeastMessagesForAny && !needs_cycle_search(*stage.job);
}

void begin_any_length(Turn& turn) {
  const Survey& survey = turn.next.survey.value();
  turn.next.has_tried_any = true;
  const uint64_t limit = turn.stage.options.limits.max_states;
  // A copy with a violation, or none at all, tells nothing of the job's states.
  const uint64_t states = survey.states == 0 || survey.violation ? limit : std::min(survey.states, limit);
  AnyLength any{.parameter = survey.length,
                .max_states = std::min(states / kShareOfAny, kMostStatesForAny),
                .has_quick_proof = has_quick_proof(turn.next, limit)};
  any.before = wire::encode(turn.next);
  turn.next = {.build = turn.stage.facts.build, .wrap = turn.next.wrap, .any = std::move(any)};
}

// Before the rules for a violation. What befalls the job there ends it, as it would elsewhere.
Move leave_any_length(Turn& turn) {
  if (!turn.next.any) return Move::kPass;
  const SearchOutcome& outcome = turn.outcome;
  if (turn.is_stopped || outcome.cause == Cause::kUnsound) return turn.end_before(facts_before(turn));
  if (!outcome.violation || turn.due.aim == Search::Aim::kProve) return Move::kPass;
  turn.next = facts_before(turn);
  return Move::kGoOn;
}

Move end_any_length(Turn& turn) {
  if (!turn.stage.facts.any) return Move::kPass;
  if (JobVerdict& verdict = turn.verdict.value(); verdict.is(Verdict::kSafe)) {
    verdict.job = turn.stage.submitted;
    if (keep_what_own_length_covers(verdict, turn.errands) || !turn.stage.facts.any->has_quick_proof)
      return Move::kPass;
  }
  turn.verdict.reset();
  turn.next = facts_before(turn);
  turn.shown.reset();
  turn.whole = {};
  return Move::kGoOn;
}

}  // namespace ringcheck::rules

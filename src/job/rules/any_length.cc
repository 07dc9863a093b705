// A job of a very long fixed length first tries a proof for every length, which can take 100,000 times fewer
// states. With its own number in place of `any`, that variant is the job, so its `safe` is the job's.
// Anything else is dropped unread, since it may be of another length, and the job goes on where it was.
#include "base/wire.h"
#include "job/final_progress.h"
#include "job/rules/turn.h"
#include "language/held_clocks.h"

namespace ringcheck::rules {
namespace {

constexpr uint64_t kLeastMessagesForAny = 100'000;
constexpr uint64_t kShareOfAny = 50;  // Of the job's states. A form costs several times as much as one.
constexpr uint64_t kMostStatesForAny = 20'000'000;

Facts facts_before(const Turn& turn) {
  return wire::decode<Facts>(turn.stage.facts.any.value().before).value();
}

// A proof for every length counts a cover that a run of any one has reached. Here only the job's own will do.
void keep_covers_of_own_length(JobVerdict& verdict, const Errands& errands) {
  LengthFacts& length = verdict.length.value();
  const std::vector<Points::Goal>& covers = verdict.program->points.goals;
  length.short_points.clear();
  length.possible_covers.clear();
  if (covers.empty()) return;
  const std::vector<bool> allowed = verdict.reached();
  const std::vector<uint8_t> reached =
      errands.sample_points(verdict.program->variant, 0, verdict.job->variant);
  for (uint32_t cover = 0; cover < covers.size(); ++cover) {
    if (allowed[covers[cover].point] && reached[covers[cover].point] == 0)
      length.possible_covers.push_back(cover);
  }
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
  AnyLength any{
      .parameter = survey.length,
      .max_states = std::min(std::min(survey.states, turn.stage.options.limits.max_states) / kShareOfAny,
                             kMostStatesForAny)};
  any.before = wire::encode(turn.next);
  turn.next = {.build = turn.stage.facts.build, .wrap = turn.next.wrap, .any = std::move(any)};
}

// Before the rules for a violation. What befalls the job there ends it, as it would elsewhere.
Move leave_any_length(Turn& turn) {
  if (!turn.next.any) return Move::kPass;
  const SearchOutcome& outcome = turn.outcome;
  if (turn.is_stopped || outcome.cause == Cause::kNoRoom || outcome.cause == Cause::kUnsound)
    return turn.end_before(facts_before(turn));
  if (!outcome.violation || turn.due.aim == Search::Aim::kProve) return Move::kPass;
  turn.next = facts_before(turn);
  return Move::kGoOn;
}

Move end_any_length(Turn& turn) {
  if (!turn.stage.facts.any) return Move::kPass;
  if (JobVerdict& verdict = turn.verdict.value(); verdict.is(Verdict::kSafe)) {
    verdict.job = turn.stage.submitted;
    keep_covers_of_own_length(verdict, turn.errands);
    return Move::kPass;
  }
  turn.verdict.reset();
  turn.next = facts_before(turn);
  turn.shown.reset();
  turn.whole = {};
  return Move::kGoOn;
}

}  // namespace ringcheck::rules

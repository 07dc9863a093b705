// A large job looks for a bug before it proves: at smaller sizes, and then with random runs at its own. Both
// can only find a violation, and one at smaller sizes is only told.
#include "job/final_progress.h"
#include "job/rules/turn.h"
#include "job/sizes/survey.h"
#include "language/length/length.h"

namespace ringcheck::rules {
namespace {

constexpr uint64_t kLeastLimitForHunting = 2'000'000;  // A job with fewer states ends as soon as a survey.
constexpr uint64_t kMostMessagesOfARun = 25'000;       // Only a search gets to the end of more.
constexpr int kMostHunts = 4;

bool may_hunt(const Program& job, const PlanOptions& options) {
  return options.hunts && !options.exhaustive && !options.chosen && !options.limits.max_depth &&
         options.limits.max_states >= kLeastLimitForHunting && !has_any_length(job);
}

bool may_hunt(const Stage& stage) {
  return may_hunt(*stage.job, stage.options) && stage.facts.phase == Facts::Phase::kUsual &&
         !stage.facts.kept;
}

uint64_t allowance_of(const Stage& stage) {
  const std::optional<Survey>& survey = stage.facts.survey;
  if (survey && survey->states != 0) {
    const uint64_t allowance = hunting_allowance(*survey, stage.options.limits.max_states);
    return final_progress(*stage.job) > kMostMessagesOfARun ? std::min(allowance, kBlindAllowance)
                                                            : allowance;
  }
  // Its sizes are in its text, so nothing tells how large it is.
  return stage.facts.proofs.opening.states != 0 && has_real_sizes(*stage.job) ? kBlindAllowance : 0;
}

}  // namespace

bool begins_with_survey(const Program& job, const PlanOptions& options) {
  return may_hunt(job, options) && has_real_sizes(job) && is_worth_a_survey(job);
}

bool needs_survey(const Stage& stage) {
  if (stage.facts.survey || !may_hunt(stage)) return false;
  return (stage.facts.proofs.opening.states != 0 || has_real_sizes(*stage.job)) &&
         is_worth_a_survey(*stage.job);
}

void survey_smaller_sizes(Turn& turn) { turn.next.survey = turn.errands.survey(turn.stage.job->variant); }

// A run of one part is no run of the job.
bool needs_hunt(const Stage& stage) {
  return !stage.facts.has_hunted && may_hunt(stage) && stage.round().due().aim == Search::Aim::kDecide &&
         allowance_of(stage) != 0;
}

// The room that it takes is the job's only if a violation stands with it.
void hunt_at_full_size(Turn& turn) {
  turn.next.has_hunted = true;
  Facts facts = turn.next;
  const Program& searched = *turn.stage.round().due().program;
  if (late_receives_lose_no_run(searched)) facts.room.raised.merge(all_late_receives(searched));
  uint64_t allowance = allowance_of(turn.stage);
  for (int hunts = 0; hunts < kMostHunts; ++hunts, allowance /= 2) {
    const Stage stage = turn.stage.with(facts);
    const Search& search = stage.round().due();
    Hunted hunted = turn.errands.hunt(search, allowance);
    if (!hunted.violation) {
      if (turn.next.survey) turn.next.survey->runs = hunted.runs;
      return;
    }
    hunted.violation->is_of_runs = true;
    Turn own(stage, {}, turn.errands);
    const std::optional<Replayed> unsettled =
        own.keep(search, {.verdict = Verdict::kViolation, .violation = std::move(hunted.violation)});
    if (!unsettled) {
      turn.next = std::move(own.next);
      turn.shown = std::move(own.shown);
      return;
    }
    std::optional<Bounds> larger;
    if (unsettled->needs.wants_room()) larger = raise_bounds(*stage.job, facts.room.raised, unsettled->needs);
    if (!larger) return;
    facts.room.raised = *std::move(larger);
  }
}

}  // namespace ringcheck::rules

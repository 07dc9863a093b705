// A long job tries a proof by induction before it searches, and one whose length is `any` also once its forms
// have given none. That can only end the job as `safe`.
#include "base/build_id.h"
#include "job/induction/copies.h"
#include "job/rules/turn.h"
#include "job/sizes/survey.h"
#include "language/length/length.h"

namespace ringcheck::rules {
namespace {

// A unit of effort takes 0.2 µs, so this is 5% of a search at 10 µs a state on 32 cores.
constexpr uint64_t kStatesForAUnitOfEffort = 12;
constexpr uint64_t kLeastEffortOfAProof = 5'000'000;
constexpr uint64_t kMostEffortOfAProof = 1'000'000'000;
// At real sizes forms take minutes at the least, and where they have failed nothing else is left.
constexpr uint64_t kEffortForAnyLength = 60'000'000;
constexpr int64_t kLeastSizeToMap = 6;  // Smaller variables are not kept as counters.

// A job that tries `any` for its own length has had its attempt, and one that fails near a wrap is not safe.
bool may_induce(const Stage& stage) {
  const PlanOptions& options = stage.options;
  const Facts& facts = stage.facts;
  return options.induces && !options.exhaustive && !options.chosen && !options.limits.max_depth &&
         facts.phase == Facts::Phase::kUsual && !facts.kept && !facts.induction && !facts.any &&
         !facts.near_wrap;
}

// 0 if no proof would fit.
uint64_t effort_for(const Stage& stage, uint64_t states) {
  const uint64_t effort = std::min(states, stage.options.limits.max_states) / kStatesForAUnitOfEffort;
  return effort < kLeastEffortOfAProof ? 0 : std::min(effort, kMostEffortOfAProof);
}

uint64_t effort_after(const Stage& stage, const Survey& survey) {
  const uint64_t least = has_any_length(*stage.job) && has_real_sizes(*stage.job) ? kEffortForAnyLength : 0;
  return survey.violation ? 0 : std::max(effort_for(stage, survey.states), least);
}

Confirmed attempted(const Turn& turn, const Survey& survey, uint64_t effort) {
  const Program& job = *turn.stage.job;
  const std::optional<Sizes> least = sizes_of_copy(job, 0);
  if (!least) return {{.why_not = "the variant has no smaller sizes at which to check one"}};
  const Program small = program_at_sizes(job, sizes_of_copy(job, kLeastSizeToMap).value()).value();
  const induction::Attempt attempt =
      turn.errands.induce({std::string(build_id()), variants_to_prove(job), small.variant, effort});
  if (!attempt.is_proof()) return {{.why_not = attempt.why, .effort = attempt.effort}};
  // The least sizes can clash with a number in the text, and the survey passes over those.
  Sizes smaller = survey.clean.empty() ? least_sizes(job, *least) : survey.clean.front();
  smaller.insert(least->begin(), least->end());
  return turn.errands.confirm(job.variant, {.effort = attempt.effort,
                                            .controls = attempt.controls,
                                            .mapped_runs = attempt.mapped_runs,
                                            .smaller = std::move(smaller)});
}

// Gives whether the job has its verdict.
bool induce(Turn& turn, const Survey& survey, uint64_t effort) {
  Confirmed confirmed = attempted(turn, survey, effort);
  turn.next.induction = confirmed.induction;
  if (!confirmed.induction.is_proof()) return false;
  confirmed.outcome.verdict = Verdict::kSafe;
  confirmed.outcome.unordered = true;
  confirmed.outcome.workers = 1;
  turn.verdict = {.program = turn.stage.job,
                  .outcome = std::move(confirmed.outcome),
                  .length = std::move(confirmed.length),
                  .induction = std::move(confirmed.induction)};
  return true;
}

}  // namespace

// Nothing has estimated the forms of a length of `any`, but they are about as many as the states of a few
// laps.
bool needs_induction(const Stage& stage) {
  const Facts& facts = stage.facts;
  if (!may_induce(stage)) return false;
  if (!has_any_length(*stage.job)) return facts.survey && effort_after(stage, *facts.survey) != 0;
  return (facts.proofs.opening.states != 0 || has_real_sizes(*stage.job)) && !facts.has_sized_forms &&
         effort_for(stage, UINT64_MAX) != 0;
}

void try_induction(Turn& turn) {
  Survey survey = turn.next.survey.value_or(Survey());
  if (has_any_length(*turn.stage.job)) {
    turn.next.has_sized_forms = true;
    const std::optional<Program> fixed = with_fixed_length(*turn.stage.job);
    if (fixed && is_worth_a_survey(*fixed)) survey = turn.errands.survey(fixed->variant);
  }
  if (const uint64_t effort = effort_after(turn.stage, survey)) induce(turn, survey, effort);
}

Move induce_after_forms(Turn& turn) {
  if (turn.verdict.value().outcome.cause != Cause::kNoProof || !has_any_length(*turn.stage.job) ||
      !may_induce(turn.stage))
    return Move::kPass;
  if (!turn.is_alone) return Move::kAlone;
  if (!induce(turn, {}, kEffortForAnyLength)) turn.verdict.value().induction = turn.next.induction;
  return Move::kEnd;
}

}  // namespace ringcheck::rules

// A long job tries a proof by induction before it searches, and one whose length is `any` also once its forms
// have given none. That can only end the job as `safe`.
#include "induction/logic/effort.h"
#include "job/induction/copies.h"
#include "job/rules/turn.h"
#include "job/sizes/survey.h"
#include "language/length/length.h"

namespace ringcheck::rules {
namespace {

// An attempt's budget is 5% of the time that the search would take on 32 cores. Work is about nanoseconds.
constexpr double kShareOfWork = 0.05 / 32;
constexpr double kWorkOfAUnitOfEffort = 200;
constexpr double kWorkToKeepAState = 3'000;
constexpr double kMostWorkOfAState = 200'000;  // Estimates beyond it were over 15 times too high.
constexpr double kLownessOfEstimates = 4;      // Of large proofs.
// A search that must end at its limit cannot say `safe`, so there an attempt may take so many times more.
constexpr double kWorthOfLastChance = 5;
constexpr uint64_t kLeastEffortOfAProof = 10'000'000;
// At real sizes forms take minutes at the least, and where they have failed nothing else is left.
constexpr uint64_t kEffortForAnyLength = 60'000'000;
constexpr uint64_t kStatesWithManyForms = 20'000;         // At a length of a few laps.
constexpr uint64_t kLeastLimitForAnyLength = 60'000'000;  // A job with fewer states asks for a short try.
constexpr int64_t kLeastSizeToMap = 6;                    // Smaller variables are not kept as counters.

// A job that tries `any` for its own length has had its attempt, and one that fails near a wrap is not safe.
bool may_induce(const Stage& stage) {
  const PlanOptions& options = stage.options;
  const Facts& facts = stage.facts;
  return options.induces && !options.exhaustive && !options.chosen && !options.limits.max_depth &&
         facts.phase == Facts::Phase::kUsual && !facts.kept && !facts.induction && !facts.any &&
         facts.wrap.tried.is_safe();
}

// 0 if no proof would fit.
uint64_t effort_for(const Stage& stage, const Survey& survey) {
  const double states = std::min(kLownessOfEstimates * static_cast<double>(survey.states),
                                 kWorthOfLastChance * static_cast<double>(stage.options.limits.max_states));
  const double work =
      states * std::min(static_cast<double>(survey.work_per_state) + kWorkToKeepAState, kMostWorkOfAState);
  const double effort = std::min<double>(work * kShareOfWork / kWorkOfAUnitOfEffort, induction::kMostEffort);
  return effort < kLeastEffortOfAProof ? 0 : static_cast<uint64_t>(effort);
}

uint64_t effort_after(const Stage& stage, const Survey& survey) {
  const bool has_many_forms = has_any_length(*stage.job) && has_real_sizes(*stage.job) &&
                              (survey.states == 0 || survey.states >= kStatesWithManyForms);
  const uint64_t least = has_many_forms ? kEffortForAnyLength : 0;
  return survey.violation ? 0 : std::max(effort_for(stage, survey), least);
}

// Of a job whose length is `any`.
std::optional<Variant> copy_to_survey(const Program& job) {
  const std::optional<Program> fixed = with_fixed_length(job);
  return fixed && is_worth_a_survey(*fixed) ? std::optional(fixed->variant) : std::nullopt;
}

Confirmed attempted(const Turn& turn, const Survey& survey, uint64_t effort) {
  const Program& job = *turn.stage.job;
  const std::vector<Sizes> copies = sizes_of_copies(job, kLeastSizeToMap);
  if (copies.empty()) return {{.why_not = "the variant has no smaller sizes at which to check one"}};
  const Program small = program_at_sizes(job, copies.back()).value();
  const induction::Attempt attempt = turn.errands.induce({variants_to_prove(job), small.variant, effort});
  if (!attempt.is_proof()) return {{.why_not = attempt.why, .effort = attempt.effort}};
  // The least sizes can clash with a number in the text, and the survey passes over those.
  Sizes smaller = survey.clean.empty() ? least_sizes(job, copies[0]) : survey.clean.front();
  smaller.insert(copies[0].begin(), copies[0].end());
  return turn.errands.confirm(job.variant, {.effort = attempt.effort,
                                            .controls = attempt.controls,
                                            .mapped_runs = attempt.mapped_runs,
                                            .smaller = std::move(smaller)});
}

// A night may require a cover, which smaller sizes reach and random runs at the job's own have missed.
bool leaves_covers_to_search(const Program& job, const Survey& survey, const SearchOutcome& confirmed) {
  const auto is_unknown = [&](const Points::Goal& cover) {
    return std::ranges::count(confirmed.unknown_points, cover.point) != 0;
  };
  return !has_any_length(job) && !survey.is_out_of_reach && std::ranges::any_of(job.points.goals, is_unknown);
}

// Gives whether the job has its verdict.
bool induce(Turn& turn, const Survey& survey, uint64_t effort) {
  Confirmed confirmed;
  if (const auto failure = turn.errands.failure_of([&] { confirmed = attempted(turn, survey, effort); }))
    confirmed.induction.why_not = *failure;
  if (confirmed.induction.is_proof() && leaves_covers_to_search(*turn.stage.job, survey, confirmed.outcome))
    confirmed.induction.why_not =
        "an invariant was found, but only a search can tell if each cover is reached";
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
  // The forms of a small ring are quicker, however long it runs.
  if (needs_any_length(stage) && !has_real_sizes(*stage.job)) return false;
  if (!has_any_length(*stage.job)) return facts.survey && effort_after(stage, *facts.survey) != 0;
  if (facts.has_sized_forms || !stage.options.hunts ||
      stage.options.limits.max_states < kLeastLimitForAnyLength)
    return false;
  return has_real_sizes(*stage.job) || (facts.proofs.opening.states != 0 && copy_to_survey(*stage.job));
}

void try_induction(Turn& turn) {
  Survey survey = turn.next.survey.value_or(Survey());
  if (has_any_length(*turn.stage.job)) {
    turn.next.has_sized_forms = true;
    if (turn.next.survey_of_fixed && turn.next.survey_of_fixed->states != 0) {
      survey = *turn.next.survey_of_fixed;
    } else if (const std::optional<Variant> copy = copy_to_survey(*turn.stage.job)) {
      survey = turn.errands.survey(*copy);
    }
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

#include "job/plan.h"

#include <fmt/core.h>

#include "base/build_id.h"
#include "base/wire.h"
#include "job/numbered_search.h"
#include "job/rules/table.h"
#include "language/length/length.h"

namespace ringcheck {
namespace {

Facts facts_in(const Program& job, const PlanNote& note, const PlanOptions& options) {
  const auto noted = wire::decode<Facts>(std::string(note.begin(), note.end()));
  if (noted && noted->build == build_id()) return *noted;
  const std::optional<ChosenSteps>& chosen = options.chosen;
  const bool owes_wrap = options.tries_wraps && owes_try_of_wrap(job);
  return {.build = std::string(build_id()),
          .phase = chosen ? Facts::Phase::kChosen : Facts::Phase::kUsual,
          .caution = {.every_step = chosen && (chosen->every_step || chosen->engine != Engine::kFast)},
          .wrap = {.is_owed = owes_wrap},
          .alone = std::string(owes_wrap && !chosen                      ? rules::kWrapName
                               : rules::begins_with_survey(job, options) ? rules::kSurveyName
                                                                         : "")};
}

}  // namespace

JobPlan::JobPlan(const std::shared_ptr<const Program>& job, const PlanOptions& options, const PlanNote& note)
    : JobPlan(std::make_shared<const Stage>(job, options, facts_in(*job, note, options)), {}) {}

JobPlan::JobPlan(std::shared_ptr<const Stage> stage, std::optional<JobVerdict> chosen)
    : stage_(std::move(stage)), chosen_(std::move(chosen)), due_(stage_->due()) {
  if (is_alone()) due_.limits = {.max_depth = 0, .traces = false};
}

JobPlan JobPlan::after(const NextSearch& next) const { return {next.stage, next.chosen}; }

std::string JobPlan::purpose() const {
  if (!is_alone()) return stage_->purpose();
  return fmt::format("{}, {}", due_.name.empty() || due_.part != kNone ? "the whole variant" : due_.name,
                     rules::purpose_of_alone(stage_->facts.alone));
}

std::string JobPlan::name() const { return is_alone() ? stage_->facts.alone : stage_->name(); }

uint64_t JobPlan::expected_states() const {
  return survey() && !is_alone() && !is_hunt() ? std::min(survey()->states, due_.limits.max_states) : 0;
}

std::vector<std::string> JobPlan::news() const {
  Survey known = survey().value_or(Survey());
  known.near_wrap = stage_->facts.wrap.tried.violation;
  return has_violation() ? std::vector<std::string>() : survey_news(known);
}

bool JobPlan::has_random_runs() const {
  const std::optional<Tries>& tries = stage_->facts.tries;
  return stage_->round().due().aim == Search::Aim::kDecide && due_.aim != Search::Aim::kShorten &&
         !stage_->options.exhaustive && !is_alone() && !is_hunt() && !stage_->facts.any &&
         !(tries && tries->shuns_runs);
}

JobPlan::Step JobPlan::take(rules::Turn& turn, std::shared_ptr<const Stage> (*follow)(rules::Turn&)) const {
  turn.chosen = chosen_;
  std::shared_ptr<const Stage> then;
  try {
    // A find whose replay fails is no mere try any more.
    if (!is_try() || turn.is_stopped || turn.has_failed || (turn.outcome.violation && !stage_->facts.any)) {
      then = follow(turn);
    } else if (const auto failure = turn.errands.failure_of([&] { then = follow(turn); })) {
      return without_try(*failure, turn.errands);
    }
  } catch (const ChildLate& late) {
    if (!turn.shown) return without_trace(std::move(turn.outcome), late.limit, late.what());
    turn.shown->outcome.cause = late.limit;
    turn.shown->outcome.reason = late.what();
    return *std::move(turn.shown);
  }
  if (then == nullptr) return std::move(turn.verdict.value());
  const std::string note = wire::encode(then->facts);
  NextSearch next{
      {note.begin(), note.end()}, turn.whole, std::move(turn.shown), then, std::move(turn.chosen)};
  const Search& due = then->due();
  const bool has_no_depth = due.is_proof() || !then->facts.alone.empty() || then->facts.hunt ||
                            (due.part != kNone && !has_any_length(*then->job));
  if (next.whole.states == 0 && has_no_depth) {
    const SearchOutcome known = after(next).stopped({}).outcome;
    next.whole = {known.states, known.depth};
  }
  return next;
}

JobPlan::Step JobPlan::next(SearchOutcome outcome, const Errands& errands) const {
  // The empty search that stands for one made alone can only have failed.
  if (is_from_outside(outcome.cause) || is_alone()) return stopped(std::move(outcome), errands);
  // Whoever ends a search for lack of room may know only how far it got.
  const bool is_bare = outcome.cause == Cause::kNoRoom && outcome.level_widths.empty();
  if (is_bare) {
    outcome.coverage.resize(due_.program->points.count);
    outcome.unordered = due_.limits.any_order;
  }
  rules::Turn turn(*stage_, std::move(outcome), errands);
  Step step = take(turn, rules::follow);
  if (auto* verdict = std::get_if<JobVerdict>(&step);
      verdict != nullptr && is_bare && verdict->is(Verdict::kIncomplete))
    verdict->is_tallied = false;
  return step;
}

JobPlan::Step JobPlan::next(const ReferenceResult& found, const Errands& errands) const {
  rules::Turn turn(*stage_, {}, errands);
  turn.reference = &found;
  turn.is_alone = true;
  return take(turn, rules::follow);
}

JobPlan::Step JobPlan::without_try(const std::string& why, const Errands& errands) const {
  rules::Turn turn(*stage_, {.cause = Cause::kNoRoom, .reason = why}, errands);
  turn.next.alone.clear();
  turn.next.parked.reset();
  turn.has_failed = true;
  return take(turn, rules::follow);
}

JobPlan::Step JobPlan::search_alone(const Errands& errands) const {
  rules::Turn turn(*stage_, {}, errands);
  return take(turn, rules::search_alone);
}

JobVerdict JobPlan::stopped(SearchOutcome outcome, const Errands& errands) const {
  rules::Turn turn(*stage_, std::move(outcome), errands);
  turn.is_stopped = true;
  return std::get<JobVerdict>(take(turn, rules::follow));
}

JobVerdict JobPlan::without_trace(SearchOutcome outcome, Cause cause, const std::string& obstacle) const {
  if (outcome.violation && (due_.limits.traces || outcome.violation->is_of_runs))
    return stage_->concluded(stage_->without_trace(std::move(outcome), cause, obstacle));
  return stopped({.cause = cause, .reason = obstacle, .states = outcome.states, .depth = outcome.depth});
}

std::optional<JobVerdict> JobPlan::early(const FoundViolation& found, const Errands& errands) const {
  rules::Turn turn(*stage_, {}, errands);
  turn.keep(due_, {.verdict = Verdict::kViolation, .violation = found});
  return std::move(turn.shown);
}

JobVerdict JobPlan::only(SearchOutcome outcome, const Errands& errands) const {
  if (!outcome.violation) return stage_->cut_short(std::move(outcome));
  Replayed replayed = errands.replay(due_, *outcome.violation);
  if (replayed.violation) return stage_->violated(std::move(outcome), std::move(replayed));
  if (Facts next = stage_->facts; replayed.cause == Cause::kLeftOutRuns && !next.caution.numbered) {
    next.caution.take_numbers();
    JobPlan then(std::make_shared<const Stage>(stage_->with(std::move(next))), {});
    then.due_.limits.max_states = kFirstNumberedStates;
    if (std::optional<FoundViolation> real = errands.search_numbered(then.due_).violation) {
      real->minimal = false;
      outcome.violation = std::move(real);
      return then.only(std::move(outcome), errands);
    }
  }
  if (replayed.needs.empty())
    return stage_->without_trace(std::move(outcome), replayed.cause, replayed.obstacle);
  return stage_->undecided(stage_->cut_short(std::move(outcome)), replayed.needs);
}

}  // namespace ringcheck

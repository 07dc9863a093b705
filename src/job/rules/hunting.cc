// A large job looks for a bug before it proves: at smaller sizes, and then with random runs at its own. Both
// can only find a violation, and one at smaller sizes is only told. Where the proof seems to have no chance,
// a second and much longer hunt follows.
#include "base/wire.h"
#include "job/final_progress.h"
#include "job/induction/copies.h"
#include "job/rules/turn.h"
#include "job/sizes/survey.h"
#include "language/length/length.h"
#include "language/tables/settings.h"
#include "report/never_seen.h"

namespace ringcheck::rules {
namespace {

constexpr uint64_t kLeastLimitForHunting = 2'000'000;  // A job with fewer states ends as soon as a survey.
constexpr uint64_t kErrorOfEstimates = 4;

// These are counted work, and so about nanoseconds.
constexpr uint64_t kLeastHunt = 250'000'000;    // The runs beside a search do about as much.
constexpr uint64_t kBlindHunt = 2'000'000'000;  // If it has real sizes, and no estimate.
constexpr uint64_t kMostFirstHunt = 20'000'000'000;
constexpr uint64_t kFirstHuntOfAState = 1;
constexpr uint64_t kFirstHuntOfAStateWithBug = 1000;
constexpr uint64_t kLongHuntOfAState = 50;  // About a hundredth of what a search takes.
constexpr uint64_t kMostStatesThatEarn = 1'000'000'000'000;

constexpr uint64_t kStepsOfAMessage = 30;
constexpr uint64_t kMostStepsOfARun = 2'000'000;  // Enough for the wrap of a 16-bit counter.
constexpr uint32_t kMostTriesOfAHunt = 5;

bool allows_hunts(const PlanOptions& options) {
  return options.hunts && !options.exhaustive && !options.chosen && !options.limits.max_depth &&
         options.limits.max_states >= kLeastLimitForHunting;
}

bool may_hunt(const Program& job, const PlanOptions& options) {
  return allows_hunts(options) && !has_any_length(job);
}

bool may_hunt(const Stage& stage) {
  return may_hunt(*stage.job, stage.options) && stage.facts.phase == Facts::Phase::kUsual &&
         !stage.facts.kept;
}

// A run of one part is no run of the job.
bool is_turn_of_hunt(const Stage& stage, uint32_t hunts_before) {
  return stage.facts.hunts == hunts_before && may_hunt(stage) &&
         stage.round().due().aim == Search::Aim::kDecide;
}

uint64_t steps_of_a_whole_run(const Program& job) { return kStepsOfAMessage * final_progress(job); }
bool has_whole_runs(const Program& job) { return steps_of_a_whole_run(job) <= 2 * kMostStepsOfARun; }

uint64_t first_allowance(const Stage& stage) {
  const std::optional<Survey>& survey = stage.facts.survey;
  if (stage.options.work_of_a_hunt != 0) return survey ? stage.options.work_of_a_hunt : 0;
  // Its sizes are in its text, so nothing tells how large it is.
  const bool is_large = stage.facts.proofs.opening.states != 0 || stage.facts.fixed;
  if (!survey || survey->states == 0) return is_large && has_real_sizes(*stage.job) ? kBlindHunt : 0;
  const bool has_bug = survey->violation ||
                       (stage.facts.wrap.tried.violation && final_progress(*stage.job) >= kLeastWideModulus);
  const uint64_t states =
      std::min(survey->states, 3 * std::min(stage.options.limits.max_states, kMostStatesThatEarn));
  const uint64_t work = std::min(states * (has_bug ? kFirstHuntOfAStateWithBug : kFirstHuntOfAState),
                                 has_whole_runs(*stage.job) ? kMostFirstHunt : kBlindHunt);
  // No search follows at a fixed length, with runs beside it. Nor does its estimate tell what a proof will
  // cost.
  if (stage.facts.fixed) return std::clamp(work, kLeastHunt, has_bug ? kMostFirstHunt : kBlindHunt);
  return work < kLeastHunt ? 0 : work;
}

// A first hunt with no runs has found that a search will tell more. An estimate from no whole copy is a mere
// guess.
uint64_t long_allowance(const Stage& stage) {
  const std::optional<Survey>& survey = stage.facts.survey;
  if (!survey || survey->runs == 0 || (stage.facts.fixed && !survey->violation) ||
      !(survey->violation || (survey->is_out_of_reach && !survey->clean.empty())) ||
      !has_whole_runs(*stage.job))
    return 0;
  const uint64_t work =
      kLongHuntOfAState * std::min({survey->states, stage.options.limits.max_states, kMostStatesThatEarn});
  return work > kMostFirstHunt ? work : 0;
}

void begin(Turn& turn, uint64_t work) {
  Facts& next = turn.next;
  const uint64_t steps = has_whole_runs(*turn.stage.job) ? steps_of_a_whole_run(*turn.stage.job) : 0;
  ++next.hunts;
  next.hunt = {.work = work,
               .steps = static_cast<uint32_t>(std::clamp<uint64_t>(steps, kUsualMaxDepth, kMostStepsOfARun)),
               .raised_before = next.room.raised};
  const Program& searched = *turn.stage.round().due().program;
  if (late_receives_lose_no_run(searched)) next.room.raised.merge(all_late_receives(searched));
}

// After a find that does not stand: with other runs, and with the room that its trace may have lacked.
bool hunts_again(Turn& turn, DueHunt hunt, const Needs& needs) {
  if (++hunt.tries == kMostTriesOfAHunt) return false;
  Bounds& raised = turn.next.room.raised;
  if (needs.wants_room()) raised = raise_bounds(*turn.stage.job, raised, needs).value_or(raised);
  hunt.work = std::max<uint64_t>(hunt.work / 3 * 2, 1);
  turn.next.hunt = std::move(hunt);
  return true;
}

// The room that it takes is the job's only if the violation stands.
void try_lifted(Turn& turn, ViolationKind kind, LiftedRun lifted) {
  Facts facts = turn.next;
  for (const auto& [name, value] : lifted.room)
    facts.room.raised[name] = std::max(facts.room.raised[name], value);
  if (!can_be_searched(*turn.stage.job, facts.room.raised)) return;
  const Stage stage = turn.stage.with(std::move(facts));
  const Search& search = stage.round().due();
  if (search.aim != Search::Aim::kDecide) return;
  const auto depth = static_cast<uint32_t>(lifted.path.size());
  Turn own(stage, {}, turn.errands);
  if (own.keep(search, {.verdict = Verdict::kViolation,
                        .violation = {{kind, depth, std::move(lifted.path), false, true}}}))
    return;
  turn.next = std::move(own.next);
  turn.shown = std::move(own.shown);
}

void note_clean_runs(Turn& turn) {
  if (turn.outcome.runs == 0) return;
  Survey& survey = turn.next.survey ? *turn.next.survey : turn.next.survey.emplace();
  // The runs of a cluster that is stopped from outside are only counted.
  if (turn.outcome.runs > survey.runs && !turn.outcome.coverage.empty())
    survey.never_seen = never_seen(*turn.due.program, reached_in(*turn.due.program, turn.outcome));
  survey.runs = std::max(survey.runs, turn.outcome.runs);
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

void survey_smaller_sizes(Turn& turn) {
  Survey& survey = turn.next.survey.emplace();
  const Errands& errands = turn.errands;
  if (const auto failure = errands.failure_of([&] { survey = errands.survey(turn.stage.job->variant); }))
    note_untried(turn.next, "smaller sizes", *failure);
  survey.is_out_of_reach = survey.states / kErrorOfEstimates > turn.stage.options.limits.max_states;
  std::optional<LiftedRun> lifted =
      survey.violation ? std::exchange(survey.violation->lifted, {}) : std::nullopt;
  if (!lifted) return;
  const ViolationKind kind = survey.violation->kind;
  if (const auto failure = errands.failure_of([&] { try_lifted(turn, kind, *std::move(lifted)); }))
    note_untried(turn.next, "the run of those sizes at yours", *failure);
}

bool needs_hunt(const Stage& stage) { return is_turn_of_hunt(stage, 0) && first_allowance(stage) != 0; }
void begin_hunt(Turn& turn) { begin(turn, first_allowance(turn.stage)); }

bool needs_long_hunt(const Stage& stage) { return is_turn_of_hunt(stage, 1) && long_allowance(stage) != 0; }
void begin_long_hunt(Turn& turn) { begin(turn, long_allowance(turn.stage)); }

// Forms have no random runs, and at real sizes it takes long to come to a deep bug through all shorter
// lengths. So a job of any length is first hunted as one of a few laps would be. A violation there is the
// job's, and nothing else is.
bool needs_fixed_length(const Stage& stage) {
  const Facts& facts = stage.facts;
  return has_any_length(*stage.submitted) && !facts.fixed && !facts.survey_of_fixed && !facts.kept &&
         facts.phase == Facts::Phase::kUsual && allows_hunts(stage.options) && has_real_sizes(*stage.job);
}

void begin_fixed_length(Turn& turn) {
  turn.next.survey_of_fixed.emplace();
  if (const std::optional<Program> fixed = with_fixed_length(*turn.stage.job)) {
    const int64_t length = std::stoll(fixed->variant.defines.at(length_name(*turn.stage.job)));
    turn.next = {
        .build = turn.next.build, .wrap = turn.next.wrap, .fixed = {{length, wire::encode(turn.next)}}};
  }
}

bool has_hunted_fixed_length(const Stage& stage) { return stage.facts.fixed && !stage.facts.kept; }

void leave_fixed_length(Turn& turn) {
  const Facts& facts = turn.stage.facts;
  turn.next = wire::decode<Facts>(facts.fixed.value().before).value();
  turn.next.survey_of_fixed = facts.survey.value_or(Survey());
  std::ranges::copy(facts.untried, std::back_inserter(turn.next.untried));
}

// The room that a hunt takes is the job's only if a violation stands with it.
Move end_hunt(Turn& turn) {
  if (!turn.next.hunt) return Move::kPass;
  const DueHunt hunt = std::exchange(turn.next.hunt, {}).value();
  const SearchOutcome& outcome = turn.outcome;
  if (outcome.violation) {
    if (turn.is_stopped) return Move::kPass;
    const std::optional<Replayed> unsettled =
        turn.keep(turn.due, {.verdict = Verdict::kViolation, .violation = outcome.violation});
    if (!unsettled || hunts_again(turn, hunt, unsettled->needs)) return Move::kGoOn;
    ++turn.next.hunts;  // A longer one would meet the same.
  } else {
    note_clean_runs(turn);
  }
  turn.next.room.raised = hunt.raised_before;
  return !turn.is_stopped && outcome.cause == Cause::kStopPoint ? Move::kGoOn : turn.end_before(turn.next);
}

}  // namespace ringcheck::rules

#include "job/plan.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/build_id.h"
#include "base/wire.h"
#include "compiler/expander/late_hangs.h"
#include "job/final_progress.h"
#include "job/larger_bounds.h"
#include "job/length/length_round.h"
#include "job/numbered_search.h"
#include "job/real_coverage.h"
#include "job/second_search.h"
#include "job/shortest.h"
#include "language/held_clocks.h"
#include "language/length/length.h"
#include "language/tables/settings.h"
#include "merge/plan.h"
#include "reference/checker/checker.h"
#include "reference/trace/numbering.h"
#include "report/result.h"
#include "report/words.h"

namespace ringcheck {
namespace {

// The search for a hidden hang may have this many states, or as many as the search before it had.
constexpr uint64_t kStatesForHangs = 1'000'000;
// Likewise the search for a shorter violation by a stray, or this many times as many.
constexpr uint64_t kGrowthByStrays = 16;
constexpr uint64_t kFirstNumberedStates = 50'000;
constexpr uint64_t kNumberedStatesToShorten = 500'000;
constexpr uint64_t kStatesOfACompile = 4'000;
constexpr uint64_t kStatesBeforePilot = 10'000;
// Even if nothing has waited yet. A wait in so long a proof is an alarm, which only levels can explain.
constexpr uint64_t kMessagesWorthAPilot = 64;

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

PlanNote note_of(const auto& progress) {
  const std::string bytes = wire::encode(progress);
  return {bytes.begin(), bytes.end()};
}

// Of two that are as deep, one that a search by levels ended at is the better.
bool is_shorter(const FoundViolation& found, const FoundViolation& other) {
  return std::pair(found.depth, !found.minimal) < std::pair(other.depth, !other.minimal);
}

// By the search that found a violation. What its bounds have held back is not known yet.
LeftOpen left_open_by(const SearchOutcome& outcome) {
  const FoundViolation& found = outcome.violation.value();
  const uint32_t undecided =
      outcome.cause == Cause::kNone ? outcome.undecided_depth.value_or(UINT32_MAX) : UINT32_MAX;
  return {.levels = !found.minimal && undecided >= found.depth, .undecided_depth = undecided, .bounds = true};
}

JobVerdict verdict_on_reference(const Search& search, const ReferenceResult& found) {
  JobVerdict verdict = verdict_of(search.program, outcome_of(found));
  verdict.engine = search.engine;
  for (const Trace& trace : found.traces) verdict.violations.push_back(violated_in(*search.program, trace));
  if (!found.traces.empty()) verdict.trace = write_trace(found.traces[0]);
  return verdict;
}

// A violation may have been found in an earlier search than the one that got furthest.
void take_larger_tally(JobVerdict& verdict, JobVerdict later) {
  if (later.outcome.states <= verdict.outcome.states) return;
  verdict.is_tallied &= later.is_tallied;
  verdict.outcome.states = later.outcome.states;
  verdict.outcome.depth = later.outcome.depth;
  verdict.outcome.digest = later.outcome.digest;
  verdict.outcome.transitions = later.outcome.transitions;
  verdict.outcome.level_widths = std::move(later.outcome.level_widths);
}

// The last resort leaves out runs. So however it ends, the job has got only as far as the search that was too
// large, and with more memory it might have met another violation.
void recall_too_large(JobVerdict& verdict, const SearchOutcome& too_large) {
  SearchOutcome& outcome = verdict.outcome;
  const bool is_incomplete = verdict.is(Verdict::kIncomplete);
  const bool lacked_room = too_large.cause == Cause::kNoRoom;
  if (is_incomplete && too_large.states > 0) {
    outcome.states = too_large.states;
    outcome.depth = too_large.depth;
    verdict.is_tallied = false;
  }
  if (outcome.cause != Cause::kNone && !is_of_the_variant(outcome.cause)) return;
  if (!is_incomplete && !(lacked_room && verdict.is(Verdict::kViolation))) return;
  const char* const link = outcome.cause == Cause::kNone           ? ""
                           : outcome.cause == Cause::kDefaultBound ? "; "
                                                                   : "; then, at the default bounds, ";
  outcome.reason = too_large.reason + link + outcome.reason;
  outcome.cause = too_large.cause;
}

}  // namespace

JobPlan::JobPlan(std::shared_ptr<const Program> job, const PlanOptions& options, const PlanNote& note)
    : JobPlan(std::move(job), options, progress_in(note, options)) {}

JobPlan::JobPlan(std::shared_ptr<const Program> job, const PlanOptions& options, Progress progress)
    : job_(std::move(job)),
      options_(options),
      progress_(std::move(progress)),
      round_(make_round()),
      due_(round_->due()) {
  const Phase phase = progress_.phase;
  SearchLimits& limits = due_.limits;
  due_.name = with_values_of(due_.name, progress_.room.raised);
  due_.numbered = progress_.numbered;
  if (may_prove()) progress_.proofs.shape(due_, options_.proofs);
  limits.stops_at_doubt = is_hopeful() && phase != Phase::kShorten;
  limits.traces = due_.aim != Search::Aim::kProve;
  if (phase == Phase::kUsual || phase == Phase::kShorten)
    limits.stop_points = progress_.room.stop_points(due_, phase == Phase::kShorten);
  for (const Thread& thread : due_.program->threads) {
    if (phase != Phase::kUsual) break;
    for (const BufferedCall& call : thread.prompt_receives)
      limits.stop_points.push_back(due_.program->points.full(call.end / 2, Points::kNoticeQueue));
  }
  // Once random runs have met a violation, no budget keeps the search from the shortest.
  if (phase == Phase::kShorten || !progress_.kept)
    limits.max_states = std::min(limits.max_states, progress_.room.budget(phase == Phase::kShorten));
  if (phase == Phase::kShorten) {
    due_.aim = Search::Aim::kShorten;
    limits.max_depth = std::min(limits.depth_limit(), progress_.kept.value().outcome.violation.value().depth);
  }
  if (progress_.states_for_hangs != 0) {
    limits.stop_points.clear();
    limits.max_states = std::min(options_.limits.max_states, progress_.states_for_hangs);
  }
  if (!options_.shortest_trace && !options_.exhaustive) {
    limits.states_to_shorten =
        options_.states_to_shorten - std::min(options_.states_to_shorten, progress_.shortening_states);
    if (progress_.kept) limits.max_states = std::min(limits.max_states, limits.states_to_shorten);
  }
  if (defers()) limits.max_depth = 0;
  progress_.widths.shape(due_);
}

JobPlan::Progress JobPlan::progress_in(const PlanNote& note, const PlanOptions& options) {
  const auto noted = wire::decode<Progress>(std::string(note.begin(), note.end()));
  if (noted && noted->build == build_id()) return *noted;
  return {.build = std::string(build_id()),
          .phase = options.chosen ? Phase::kChosen : Phase::kUsual,
          .every_step =
              options.chosen && (options.chosen->every_step || options.chosen->engine != Engine::kFast)};
}

std::shared_ptr<const Round> JobPlan::make_round() const {
  const ChosenSteps steps = progress_.phase == Phase::kChosen ? options_.chosen.value() : ChosenSteps();
  Bounds raised = progress_.room.raised;
  if (steps.late_receives) raised.merge(all_late_receives(*job_));
  Search whole{.written = job_,
               .raised = raised,
               .program = std::make_shared<const Program>(with_bounds(*job_, raised)),
               .engine = steps.engine,
               .compile = steps.compile,
               .limits = options_.limits};
  Reductions& reductions = whole.compile.reductions;
  if (progress_.states_for_hangs != 0) reductions = reductions.without(Reduction::kEagerSteps);
  if (progress_.numbered) reductions = reductions.without(Reduction::kPulledSteps);
  if (!progress_.every_step && !reductions.is_off(Reduction::kEagerSteps))
    reductions.waived |= Preserved::kFairRuns;
  if (!progress_.pauses && progress_.phase != Phase::kChosen && may_hide_hangs(*job_, reductions))
    reductions.waived |= Preserved::kCutRuns;
  const bool has_parts = !options_.exhaustive && progress_.phase != Phase::kChosen;
  if (has_any_length(*job_) && steps.engine == Engine::kFast)
    return length_round(std::move(whole), progress_.round, has_parts);
  // Only the search of the whole can give the shortest violation.
  const bool may_be_safe = !progress_.kept && progress_.phase != Phase::kLastResort;
  return parts_round(std::move(whole), progress_.round,
                     has_parts && may_be_safe ? options_.states_before_parts : UINT64_MAX);
}

// A proof knows no depth, and is of no use to a job that cannot be safe.
bool JobPlan::may_prove() const {
  return !options_.exhaustive && !options_.limits.max_depth && progress_.phase == Phase::kUsual &&
         !progress_.kept && progress_.room.may_suffice(due_);
}

bool JobPlan::is_hopeful() const {
  return (due_.compile.reductions.waived & Preserved::kCutRuns) != 0 && !has_any_length(*due_.program);
}

JobPlan JobPlan::after(const NextSearch& next) const {
  JobPlan plan(job_, options_, next.note);
  plan.chosen_ = next.chosen ? next.chosen : chosen_;
  return plan;
}

std::string JobPlan::purpose() const {
  std::vector<std::string> whys;
  if (progress_.states_for_hangs != 0) {
    whys.emplace_back("to look in smaller steps for a hang that is shorter than its violation");
  } else if (progress_.kept) {
    whys.emplace_back("to look for a shorter violation");
  } else if (progress_.phase == Phase::kLastResort) {
    whys.emplace_back("only to look for a violation, since it was too large with more room");
  } else {
    if (has_any_length(*job_)) {
      whys.emplace_back(due_.aim == Search::Aim::kProve ? "to try a proof for all lengths"
                                                        : "to check one length by itself");
    } else if (due_.part != kNone) {
      whys.emplace_back("since independent parts are proved one by one");
    }
    if (whys.empty() && due_.is_proof()) whys.emplace_back("to try a proof");
    if (progress_.proofs.due != Proofs::kBold) whys.emplace_back("since a quicker search gave no proof");
    if (!due_.raised.empty()) whys.emplace_back("since the defaults left out some runs");
    if (progress_.numbered) {
      whys.emplace_back("since no sequence numbers allow the trace of a quicker search");
    } else if (progress_.every_step || progress_.pauses) {
      whys.emplace_back("since a quicker search could not rule out a hang");
    }
    if (whys.empty() && !progress_.round.empty()) whys.emplace_back("since its parts gave no proof");
  }
  std::string text = due_.name.empty() ? "the whole variant" : due_.name;
  if (!whys.empty()) text += ", " + listed(whys);
  if (due_.limits.max_states < options_.limits.max_states / 2)
    text += ", for up to " + counted(due_.limits.max_states, "state");
  return text;
}

JobPlan::Step JobPlan::next(SearchOutcome outcome, const Errands& errands) const {
  return concluded(after_search(std::move(outcome), errands), errands);
}

JobPlan::Step JobPlan::next(const ReferenceResult& found, const Errands& errands) const {
  Step step = after_search(found, errands);
  if (auto* verdict = std::get_if<JobVerdict>(&step)) confirm_coverage(*verdict, errands);
  return concluded(std::move(step), errands);
}

// Once for each part or length, whatever its bounds become.
void JobPlan::weigh_marks_of(NextSearch& search, const Errands& errands) const {
  Progress next = progress_in(search.note, options_);
  if (next.proofs.opening.states == 0 || next.proofs.due != Proofs::kBold) return;
  next.proofs.marks = {};
  const JobPlan then(job_, options_, next);
  const Search& proof = then.due_;
  const std::string name = then.round_->due().name;
  if (!proof.is_proof() || next.proofs.weighed == name) return;
  next.proofs.weighed = name;
  if (Plan(*proof.program, proof.compile.reductions).reductions.applies(Reduction::kMarks))
    next.proofs.marks = errands.weigh_marks(proof);
  search.note = note_of(next);
}

// A proof or a part says nothing of the job's depth.
void JobPlan::add_reach_of_whole(NextSearch& search) const {
  if (search.whole.states != 0 || progress_in(search.note, options_).proofs.opening.states == 0) return;
  const JobPlan then = after(search);
  if (!then.due_.is_proof() && (then.due_.part == kNone || has_any_length(*job_))) return;
  const SearchOutcome known = then.cut_short({}).outcome;
  search.whole = {known.states, known.depth};
}

JobPlan::Step JobPlan::concluded(Step step, const Errands& errands) const {
  if (auto* next = std::get_if<NextSearch>(&step)) {
    weigh_marks_of(*next, errands);
    add_reach_of_whole(*next);
  }
  auto* verdict = std::get_if<JobVerdict>(&step);
  if (verdict != nullptr && progress_.phase == Phase::kLastResort)
    recall_too_large(*verdict, progress_.too_large);
  if (verdict != nullptr && lists_kinds() && verdict->is(Verdict::kViolation) &&
      verdict->outcome.cause == Cause::kNone)
    doubt_other_kinds(*verdict);
  if (verdict != nullptr && verdict->is(Verdict::kSafe) && needs_cycle_search(*job_)) {
    add_cycles(*verdict,
               errands.judge_cycles({job_->variant, progress_.room.raised, round_->due().compile.reductions,
                                     options_.limits.max_states}));
  }
  return step;
}

JobPlan::Step JobPlan::after_search(SearchOutcome outcome, const Errands& errands) const {
  if (outcome.cause == Cause::kUnsound && !outcome.violation) return cut_short(std::move(outcome));
  Progress next = progress_;
  if (next.widths.must_repeat(due_, outcome, errands)) return go_on(next);
  if (std::exchange(next.defers, false))
    return JobPlan(job_, options_, std::move(next)).search_with_numbers(errands);
  if (due_.is_proof() && next.proofs.moves_on(due_, outcome, options_.limits.max_states)) return go_on(next);
  next.room.unsized.merge(needs_after(outcome).unsized);
  next.proofs.take(due_, outcome, options_.proofs);
  if (has_any_length(*job_)) next.proofs.opening.depth = 0;  // It is of another length.
  // The depth that bounds such a search is counted in its steps, so with_kept() settles what it leaves open.
  const bool shortens = next.phase == Phase::kShorten;
  if (!shortens && is_hopeful() && (outcome.undecided_depth || outcome.cause == Cause::kMaybeStuck))
    return after_lost_hope(std::move(next));
  if (next.room.endless_raises == 0)
    next.room.first_states = std::max(next.room.first_states, outcome.states);
  if (outcome.violation && due_.aim != Search::Aim::kProve)
    return after_violation(outcome, std::move(next), errands);
  // After a search of forms, the round first goes on with fixed lengths and further refinements.
  if (!shortens && outcome.cause == Cause::kMaybeStuck && !has_any_length(*due_.program) &&
      may_hide_hangs(*due_.program, due_.compile.reductions)) {
    next.every_step = true;
    return go_on(next);
  }
  if (next.kept) return with_kept(outcome, std::move(next), {}, errands);
  return in_round(outcome, std::move(next), errands);
}

JobPlan::Step JobPlan::after_search(const ReferenceResult& found, const Errands& errands) const {
  JobVerdict verdict = verdict_on_reference(due_, found);
  if (!progress_.room.raised.empty()) verdict = for_job(std::move(verdict));
  const std::vector<bool> reached = verdict.reached();
  if (Progress next = progress_;
      verdict.outcome.cause == Cause::kLeftOutRuns && next.room.follow_strays(due_, *due_.program, reached))
    return go_on(next);
  const auto is_real = [&](const Trace& trace) { return why_misnumbered(*due_.program, trace).empty(); };
  if (Progress next = progress_;
      !std::exchange(next.numbered, true) && !std::ranges::all_of(found.traces, is_real))
    return go_on(next);
  bool may_be_false = std::ranges::any_of(
      found.traces, [&](const Trace& trace) { return !needs_of_trace(*job_, *due_.program, trace).empty(); });
  const Needs needs = needs_after(verdict.outcome);
  const LeftOpen open{.undecided_depth = found.undecided_depth.value_or(UINT64_MAX),
                      .runs = has_left_out_runs(*due_.program, reached),
                      .bounds = !needs.empty() ||
                                !unwatched_waits(*due_.written, *due_.program, kSmallSteps, reached).empty()};
  judge_depths(verdict, open);
  const bool stands = verdict.is(Verdict::kViolation) && !may_be_false;
  if (verdict.outcome.cause == Cause::kNone && lists_kinds()) {
    // What this search left open may hold another kind.
    Progress next = progress_;
    next.room.raise_or_bear(due_, needs.waiting, errands);
    next.room.follow_strays(due_, *due_.program, reached);
    next.room.raised.merge(Bounds(progress_.room.raised));  // An endless bound keeps the room that it had.
    if (next.room.raised != progress_.room.raised)
      return go_on(next, stands ? std::optional(verdict) : std::nullopt);
  } else if (verdict.outcome.cause == Cause::kNone && stands) {
    // As in the usual steps, the first search's counts stand unless strays give a shorter violation.
    if (chosen_ && chosen_->violations.at(0).depth <= verdict.violations[0].depth) {
      verdict = *chosen_;
      judge_depths(verdict, open);
    }
    if (Progress next = progress_; next.room.follow_strays(due_, *due_.program, reached)) {
      NextSearch with_strays = go_on(next, verdict);
      with_strays.chosen = std::move(verdict);
      return with_strays;
    }
  }
  // The first round of the usual steps has runs that a search with late receives lacks.
  may_be_false |= verdict.is(Verdict::kSafe) && (!needs.empty() || !due_.raised.empty());
  return after_chosen(std::move(verdict), may_be_false);
}

void JobPlan::doubt_other_kinds(JobVerdict& verdict) const {
  SearchOutcome& outcome = verdict.outcome;
  const Needs needs = needs_after(outcome);
  if (progress_.phase != Phase::kChosen || !needs.waiting.empty() || !needs.unsized.empty()) {
    outcome.cause = Cause::kDefaultBound;
    outcome.reason = "other kinds of violation may need more room than a default bound gives";
  } else if (has_left_out_runs(*verdict.program, verdict.reached())) {
    outcome.cause = Cause::kLeftOutRuns;
    outcome.reason = "other kinds of violation may need strays or late loads that were not followed";
  } else if (needs_cycle_search(*job_)) {
    outcome.cause = Cause::kLeftOutRuns;
    outcome.reason = "`starved` is sought only once there are no other kinds of violation";
  }
}

JobPlan::Step JobPlan::after_chosen(JobVerdict verdict, bool may_be_false) const {
  if (!may_be_false) return verdict;
  Progress first;
  first.build = progress_.build;
  NextSearch usual = go_on(first);
  if (verdict.is(Verdict::kSafe)) usual.chosen = std::move(verdict);
  return usual;
}

NextSearch JobPlan::go_on(const Progress& next, std::optional<JobVerdict> early) const {
  return {.note = note_of(next), .early = std::move(early)};
}

// A round at the defaults may meet a violation long before one with more room would.
std::optional<JobPlan::Progress> JobPlan::last_resort(const Progress& now,
                                                      const SearchOutcome& too_large) const {
  if (!now.waiting.empty() || now.phase != Phase::kUsual || now.kept || now.room.raised.empty()) return {};
  const bool adds_steps = std::ranges::any_of(now.room.raised, [&](const auto& bound) {
    return (kind_of(bound.first) == kLateReceivesOfPair.name && !now.room.anticipates) ||
           kind_of(bound.first) == kCopiesOfPair.name;
  });
  if (adds_steps) return {};  // The round without them was safe, or had a hang that they may end.
  Progress last;
  last.build = now.build;
  last.phase = Phase::kLastResort;
  last.every_step = now.every_step;
  last.pauses = now.pauses;
  last.too_large = {
      .cause = too_large.cause,
      .reason = fmt::format("{} with {}", too_large.reason, with_values_of("", now.room.raised)),
      .states = too_large.states,
      .depth = too_large.depth};
  return last;
}

// A pilot costs as much as a compile or two, so it flies once the searches that were given up have cost that.
void JobPlan::heed_pilot(Progress& next, const SearchOutcome& given_up, const Errands& errands) const {
  if (next.lost_states >= kStatesBeforePilot || has_any_length(*job_) || !next.room.may_suffice(due_)) return;
  next.lost_states += given_up.states + kStatesOfACompile;
  if (next.lost_states < kStatesBeforePilot) return;
  const Piloted piloted = errands.fly_pilot(job_->variant, next.room.raised);
  for (const auto& [name, value] : piloted.needed) next.room.raised[name] = value;
  if (piloted.is_large && next.proofs.opening.states == 0)
    next.proofs.opening = {given_up.states, given_up.depth};
  if (piloted.met_violation) next.proofs.due = Proofs::kLevels;
}

NextSearch JobPlan::after_lost_hope(Progress next) const {
  next.pauses = true;
  if (next.kept) next.kept->outcome.violation.value().minimal = false;
  // A proof by finite runs would raise the same alarm again.
  if (!due_.is_proof() && progress_.proofs.due == Proofs::kLevels &&
      Plan(*due_.program, for_proof(due_.compile.reductions)).cuts == Cuts::kWaysOut)
    next.proofs.due = Proofs::kLevels;
  return go_on(next);
}

JobPlan::Step JobPlan::after_violation(const SearchOutcome& outcome, Progress next,
                                       const Errands& errands) const {
  const FoundViolation& found = outcome.violation.value();
  // Pauses and numbers make more steps of the same run. A search by levels that has the kept run among its
  // own has thus found none that is longer.
  const bool recounts = next.kept && next.phase != Phase::kShorten && !left_open_by(outcome).levels &&
                        (next.kept->pauses != next.pauses || next.kept->numbered != next.numbered);
  if (next.kept && !recounts && !is_shorter(found, next.kept->outcome.violation.value()))
    return with_kept(outcome, std::move(next), {}, errands);
  Replayed replayed = errands.replay(due_, found);
  if (replayed.violation) {
    next.kept = {outcome,       next.room.raised,      next.every_step, next.pauses,
                 next.numbered, next.states_for_hangs, progress_.widths};
    next.kept->outcome.first_levels.clear();
    return with_kept(outcome, std::move(next), violated(outcome, std::move(replayed)), errands);
  }
  if (replayed.cause == Cause::kLeftOutRuns) return after_misnumbered(std::move(next));
  if (replayed.needs.empty()) return without_trace(outcome, replayed.cause, replayed.obstacle);
  if (next.phase == Phase::kChosen) return after_chosen({}, true);
  // This search has not seen all, and none with more room could make up for that at a visible bound.
  if (next.phase != Phase::kLastResort && replayed.needs.unsized.empty() &&
      next.room.raise(due_, replayed.needs, errands)) {
    // Late receives make another program, of which the round's proofs say nothing.
    if (!replayed.needs.late_receives.empty() && !next.kept) next.round.clear();
    if (!replayed.needs.waiting.empty() && next.room.endless_raises > 0)
      next.waiting = replayed.needs.waiting;
    return go_on(next);
  }
  if (next.kept) return replay_kept(*next.kept, errands);
  return undecided(cut_short(outcome), replayed.needs);
}

// No sequence numbers allow the violation that ended the search. From now on the job takes the steps that the
// reference checker has too, so that its outcome can stand for that of such a search.
NextSearch JobPlan::after_misnumbered(Progress next) const {
  if (next.numbered) {
    next = progress_;
    next.defers = true;
    return go_on(next);
  }
  next.take_numbers();
  if (next.phase == Phase::kShorten) next.phase = Phase::kUsual;
  if (next.kept) {
    next.kept->outcome.violation.value().minimal = false;
    next.kept->outcome.undecided_depth.reset();
  }
  next.proofs.due = Proofs::kLevels;
  return go_on(next);
}

// A brief search comes first, so that a deep violation is shown before a long one can fail.
JobPlan::Step JobPlan::search_with_numbers(const Errands& errands) const {
  JobPlan brief = *this;
  uint64_t& most = brief.due_.limits.max_states;
  most = std::min(most, progress_.kept ? kNumberedStatesToShorten : kFirstNumberedStates);
  SearchOutcome outcome = errands.search_numbered(brief.due_);
  if (!progress_.kept && outcome.cause == Cause::kStateLimit && most < due_.limits.max_states) {
    if (outcome.violation) return brief.after_search(std::move(outcome), errands);
    outcome = errands.search_numbered(due_);
  }
  return after_search(std::move(outcome), errands);
}

// The job has a violation, and all that is left is to find the shortest. `kept` is its verdict, if the search
// that is due has just found it.
JobPlan::Step JobPlan::with_kept(const SearchOutcome& outcome, Progress next, std::optional<JobVerdict> kept,
                                 const Errands& errands) const {
  const uint32_t depth = next.kept.value().outcome.violation.value().depth;
  const bool shortens = next.phase == Phase::kShorten;
  next.shortening_states += outcome.states;
  if (outcome.cause == Cause::kStateLimit && outcome.states > due_.limits.states_to_shorten) {
    JobVerdict verdict = kept ? *std::move(kept) : replay_kept(*next.kept, errands);
    if (verdict.violations.empty()) return verdict;
    verdict.outcome.cause = Cause::kStateLimit;
    verdict.outcome.reason =
        fmt::format("the search for a shorter trace ended after {}; `--trace shortest` goes on",
                    counted(options_.states_to_shorten, "state"));
    take_larger_tally(verdict, cut_short(outcome, !outcome.level_widths.empty()));
    judge_depths(verdict, {.levels = true});
    return verdict;
  }
  // Smaller steps wait at bounds where nobody can tell, and the search before them met no wait that matters.
  const bool seeks_hang = next.states_for_hangs != 0;
  Needs needs = needs_after(outcome);
  needs.unsized.clear();
  if (seeks_hang) needs = {};
  if (!shortens && outcome.cause == Cause::kStopPoint) {
    next.room.raise_or_bear(due_, needs.waiting, errands);
    next.room.heed_missed_recvs(due_, outcome);
    heed_pilot(next, outcome, errands);
    return go_on(next, std::move(kept));
  }
  if (!shortens && outcome.cause == Cause::kStateLimit &&
      due_.limits.max_states < options_.limits.max_states) {
    heed_pilot(next, outcome, errands);
    next.room.anticipate(due_, needs.late_receives);
    return go_on(next, std::move(kept));
  }
  const std::vector<bool> reached = reached_in(*due_.program, outcome);
  if (!seeks_hang)
    needs.add({.waiting = unwatched_waits(*due_.written, *due_.program, due_.compile.reductions, reached)});
  // Whether it has seen all that is less deep, but for what the default bounds held back.
  const bool has_seen_all = outcome.cause == Cause::kNone || outcome.cause == Cause::kMaybeStuck ||
                            (shortens && outcome.cause == Cause::kDepthLimit);
  const bool may_raise = (shortens || next.phase == Phase::kUsual) && depth > 0;
  if (may_raise && (has_seen_all || outcome.cause == Cause::kStopPoint) && !needs.empty()) {
    // The first violation's search sets the budget, whatever was raised to find it.
    if (!shortens) {
      next.room.endless_raises = 0;
      next.room.first_states = outcome.states;
    }
    next.phase = Phase::kShorten;
    if (next.room.raise(due_, needs, errands)) return go_on(next, std::move(kept));
  }
  const bool lost_hope = is_hopeful() && outcome.undecided_depth.value_or(depth) < depth;
  if (may_raise && has_seen_all && needs.empty() && (shortens || outcome.violation) &&
      (lost_hope || could_show_hang_sooner(due_, outcome, depth))) {
    next.phase = Phase::kShorten;
    next.pauses |= lost_hope;
    if (!lost_hope) next.states_for_hangs = std::max(kStatesForHangs, outcome.states);
    // That search settles what this one left undecided.
    if (SearchOutcome& found = next.kept->outcome; std::exchange(found.undecided_depth, {}))
      found.violation.value().minimal = true;
    if (kept) judge_depths(*kept, {.undecided_depth = 0});
    return go_on(next, std::move(kept));
  }
  LeftOpen open = left_open_by(next.kept->outcome);
  const bool is_chosen = next.phase == Phase::kChosen;
  if ((is_chosen || (may_raise && needs.empty())) && has_seen_all && (shortens || outcome.violation) &&
      next.room.follow_strays(due_, *due_.program, reached)) {
    if (!is_chosen) next.phase = Phase::kShorten;
    next.states_for_hangs = 0;  // Smaller steps would make a stray's violation seem deeper.
    if (next.room.states_for_strays == 0)
      next.room.states_for_strays = std::max(kStatesForHangs, kGrowthByStrays * outcome.states);
    open.runs = true;
    if (kept) judge_depths(*kept, open);
    return go_on(next, std::move(kept));
  }
  open.undecided_depth = std::min<uint64_t>(
      open.undecided_depth, seeks_hang && !has_seen_all ? 0 : outcome.undecided_depth.value_or(UINT32_MAX));
  open.runs = has_left_out_runs(*due_.program, reached) ||
              (next.room.states_for_strays != 0 && !has_seen_all && needs.empty());
  open.bounds = !has_seen_all || !needs.empty() || !next.room.unsized.empty();
  JobVerdict verdict = kept ? *std::move(kept) : replay_kept(*next.kept, errands);
  if (verdict.violations.empty()) return verdict;
  if (!shortens && outcome.verdict == Verdict::kSafe) {
    verdict.outcome.cause = Cause::kMissed;
    verdict.outcome.reason = kMissedReason;
  } else if (!shortens || is_for_want_of_means(outcome.cause)) {
    verdict.outcome.cause = outcome.cause;
    verdict.outcome.reason = outcome.reason;
    if (outcome.cause != Cause::kNone)
      take_larger_tally(verdict, cut_short(outcome, !outcome.level_widths.empty()));
  }
  judge_depths(verdict, open);
  return verdict;
}

JobPlan::Step JobPlan::in_round(const SearchOutcome& outcome, Progress next, const Errands& errands) const {
  if (has_reached_stop(due_.limits, outcome)) {
    // The round's earlier searches stand: where no step waited, more room changes nothing.
    next.room.raise_or_bear(due_, needs_after(outcome).waiting, errands);
    next.room.heed_missed_recvs(due_, outcome);
    heed_pilot(next, outcome, errands);
    return go_on(next);
  }
  if (outcome.cause == Cause::kStateLimit && due_.limits.max_states < round_->due().limits.max_states) {
    if (!may_prove())
      return undecided(cut_short(outcome), {.waiting = next.waiting, .unsized = next.room.unsized});
    if (!next.room.raised.empty() || final_progress(*job_) >= kMessagesWorthAPilot)
      heed_pilot(next, outcome, errands);
    if (next.round.empty() && !has_any_length(*job_))
      next.room.anticipate(due_, needs_after(outcome).late_receives);
    return go_on(next);  // That was the opening.
  }
  if (outcome.verdict == Verdict::kSafe) {
    const Needs needs = needs_after(outcome);
    // The round's last search may lack the code that fills these queues.
    if (has_any_length(*job_) && !has_any_length(*due_.written))
      next.room.ask_if_endless(due_, needs.waiting, errands);
    next.open.add(needs);
  }
  Round::Step step = round_->next(outcome, errands);
  if (auto* ends = std::get_if<Round::Ends>(&step))
    return after_round(std::move(*ends), std::move(next), errands);
  const Round::GoesOn& goes_on = std::get<Round::GoesOn>(step);
  next.round = goes_on.note;
  if (goes_on.explains_alarm) next.proofs.due = Proofs::kLevels;
  NextSearch search = go_on(next);
  search.whole = goes_on.whole;
  return search;
}

JobPlan::Step JobPlan::after_round(Round::Ends ends, Progress next, const Errands& errands) const {
  JobVerdict verdict = for_job(std::move(ends.verdict));
  const Cause cause = verdict.outcome.cause;
  Needs open = std::exchange(next.open, {});
  open.unsized = next.room.unsized;
  next.round.clear();
  if (ends.maybe_stuck && may_hide_hangs(*verdict.program, due_.compile.reductions)) {
    next.every_step = true;
    return go_on(next);
  }
  if (next.phase != Phase::kLastResort && cause == Cause::kLeftOutRuns &&
      next.room.follow_strays(due_, *verdict.program, verdict.reached()))
    return go_on(next);
  if (cause == Cause::kStateLimit || cause == Cause::kNoRoom) {
    if (const std::optional<Progress> smaller = last_resort(next, verdict.outcome)) return go_on(*smaller);
    if (!next.waiting.empty()) verdict.outcome.reason += "; " + how_to_state(*job_, next.waiting);
  }
  const bool is_safe = verdict.is(Verdict::kSafe);
  if (!open.empty() && (is_safe || cause == Cause::kNoProof)) {
    if (next.phase == Phase::kChosen) return after_chosen(std::move(verdict), true);
    if (next.phase == Phase::kLastResort || !open.wants_room() || !next.room.raise(due_, open, errands))
      return undecided(std::move(verdict), open);
    if (open.late_receives.empty()) next.waiting = open.waiting;
    return go_on(next);
  }
  if (!is_safe) return verdict;
  if (options_.second_search) verdict = after_second_search(std::move(verdict));
  if (!verdict.is(Verdict::kSafe)) return verdict;
  if (chosen_) verdict = *chosen_;
  confirm_coverage(verdict, errands);
  if (!verdict.is(Verdict::kSafe)) return verdict;
  if (ends.speaks_for_larger && !chosen_) verdict.larger = try_larger_bounds(*job_, verdict, errands);
  return verdict;
}

std::optional<JobVerdict> JobPlan::early(const FoundViolation& found, const Errands& errands) const {
  Replayed replayed = errands.replay(due_, found);
  if (!replayed.violation) return {};
  return violated({.verdict = Verdict::kViolation, .violation = found}, std::move(replayed));
}

JobVerdict JobPlan::only(SearchOutcome outcome, const Errands& errands) const {
  if (!outcome.violation) return cut_short(std::move(outcome));
  Replayed replayed = errands.replay(due_, *outcome.violation);
  if (replayed.violation) return violated(std::move(outcome), std::move(replayed));
  if (Progress next = progress_; replayed.cause == Cause::kLeftOutRuns && !next.numbered) {
    next.take_numbers();
    JobPlan then(job_, options_, std::move(next));
    then.due_.limits.max_states = kFirstNumberedStates;
    if (std::optional<FoundViolation> real = errands.search_numbered(then.due_).violation) {
      real->minimal = false;
      outcome.violation = std::move(real);
      return then.only(std::move(outcome), errands);
    }
  }
  if (replayed.needs.empty()) return without_trace(std::move(outcome), replayed.cause, replayed.obstacle);
  return undecided(cut_short(std::move(outcome)), replayed.needs);
}

JobVerdict JobPlan::cut_short(SearchOutcome outcome, bool is_tallied) const {
  // The levels of a proof rule out no violation of their depth.
  if (due_.is_proof()) {
    outcome.depth = progress_.proofs.opening.depth;
    outcome.states = std::max(outcome.states, progress_.proofs.opening.states);
    is_tallied = false;
  }
  JobVerdict verdict = for_job(round_->for_round({.program = due_.program,
                                                  .outcome = std::move(outcome),
                                                  .engine = due_.engine,
                                                  .is_tallied = is_tallied}));
  // A job that is out of time does not pass concluded().
  if (verdict.outcome.cause == Cause::kMaxTime && progress_.too_large.cause == Cause::kNoRoom)
    recall_too_large(verdict, progress_.too_large);
  return verdict;
}

JobVerdict JobPlan::without_trace(SearchOutcome outcome, Cause cause, const std::string& obstacle) const {
  const FoundViolation& found = outcome.violation.value();
  std::string reason = fmt::format("the search found a violation ({}) at depth {}, but {}",
                                   name_of(found.kind), found.depth, obstacle);
  // It has replayed, and does not stand.
  if (cause == Cause::kLeftOutRuns) outcome.violation.reset();
  JobVerdict verdict = cut_short(std::move(outcome));
  verdict.withhold(cause, std::move(reason));
  return verdict;
}

Needs JobPlan::needs_after(const SearchOutcome& outcome) const {
  return needs_of(*due_.written, *due_.program, reached_in(*due_.program, outcome));
}

JobVerdict JobPlan::for_job(JobVerdict verdict) const {
  verdict.job = job_;
  verdict.reductions = due_.compile.reductions;
  verdict.raised = progress_.room.raised;
  if (verdict.length && verdict.length->searched && !progress_.open.empty()) verdict.length->skipped = true;
  return verdict;
}

JobVerdict JobPlan::violated(SearchOutcome outcome, Replayed replayed) const {
  Violated& violation = replayed.violation.value();
  const LeftOpen open = left_open_by(outcome);
  outcome.violation.reset();
  JobVerdict verdict = cut_short(std::move(outcome));
  if (verdict.length) violation.length = verdict.length->searched;
  violation.raised = raised_in(*due_.program, verdict.length ? due_.raised : verdict.raised);
  verdict.violations = {std::move(violation)};
  verdict.trace = std::move(replayed.trace);
  judge_depths(verdict, open);
  return verdict;
}

// A note has room for a path, but not for a trace.
JobVerdict JobPlan::replay_kept(const Kept& kept, const Errands& errands) const {
  Progress then = progress_;
  then.room.raised = kept.raised;
  then.every_step = kept.every_step;
  then.pauses = kept.pauses;
  then.numbered = kept.numbered;
  then.states_for_hangs = kept.states_for_hangs;
  then.widths = kept.widths;
  then.kept = kept;
  const JobPlan plan(job_, options_, std::move(then));
  Replayed replayed = errands.replay(plan.due_, kept.outcome.violation.value());
  return replayed.violation
             ? plan.violated(kept.outcome, std::move(replayed))
             : plan.without_trace(kept.outcome, Cause::kRejected, "its trace did not replay again");
}

JobVerdict JobPlan::undecided(JobVerdict verdict, const Needs& needs) const {
  verdict.outcome.violation.reset();
  if (progress_.phase != Phase::kLastResort || !needs.unsized.empty()) {
    verdict.withhold(Cause::kDefaultBound, undecided_by(*job_, needs));
    return verdict;
  }
  const Bounds& waiting = needs.waiting;
  verdict.withhold(
      Cause::kDefaultBound,
      fmt::format("the default bounds show no violation, but {}",
                  waiting.empty() ? "leave out some runs"
                                  : fmt::format("make a step wait; {}", how_to_state(*job_, waiting))));
  return verdict;
}

}  // namespace ringcheck

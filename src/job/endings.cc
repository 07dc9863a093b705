// The verdicts that a Stage can give.
#include <fmt/format.h>

#include "base/failed_check.h"
#include "job/stage.h"
#include "language/held_clocks.h"
#include "language/length/length.h"

namespace ringcheck {
namespace {

// The last resort leaves out runs. So however it ends, the job has got only as far as the search that was too
// large, and with more memory it might have met another violation.
void recall_too_large(JobVerdict& verdict, const Facts& facts) {
  const SearchOutcome& too_large = facts.too_large;
  SearchOutcome& outcome = verdict.outcome;
  const bool is_incomplete = verdict.is(Verdict::kIncomplete);
  const bool lacked_room = too_large.cause == Cause::kNoRoom;
  if (is_incomplete && too_large.states > 0) {
    outcome.states = too_large.states;
    outcome.depth = too_large.depth;
    verdict.is_tallied = false;
    verdict.reductions = facts.reductions_of_too_large;
  }
  if (outcome.cause != Cause::kNone && !is_of_the_variant(outcome.cause)) return;
  if (verdict.is(Verdict::kSafe) || (!lacked_room && (!is_incomplete || outcome.cause == Cause::kMaxTime)))
    return;
  const char* const link = outcome.cause == Cause::kNone           ? ""
                           : outcome.cause == Cause::kDefaultBound ? "; "
                                                                   : "; then, at the default bounds, ";
  outcome.reason = too_large.reason + link + outcome.reason;
  outcome.cause = too_large.cause;
}

void judge_wraps(JobVerdict& safe, const Wrap& wrap) {
  check_own_work(!wrap.is_owed, "its counters were to be tried at their wrap");
  if (wrap.tried.is_safe() || has_own_wraps(safe, wrap.tried)) return;
  safe.withhold(
      Cause::kLeftOutRuns,
      "no run has a violation, but none is long enough for its counters to wrap, " +
          (wrap.tried.violation ? "where they fail"
                                : "and no copy could show that they survive it: " + wrap.tried.undecided));
}

}  // namespace

LeftOpen left_open_by(const SearchOutcome& outcome) {
  const FoundViolation& found = outcome.violation.value();
  const uint32_t undecided =
      outcome.cause == Cause::kNone ? outcome.undecided_depth.value_or(UINT32_MAX) : UINT32_MAX;
  return {.levels = !found.minimal && undecided >= found.depth, .undecided_depth = undecided, .bounds = true};
}

Needs Stage::needs_after(const SearchOutcome& outcome) const {
  return needs_of(*due_.written, *due_.program, reached_in(*due_.program, outcome));
}

JobVerdict Stage::for_job(JobVerdict verdict) const {
  verdict.job = facts.fixed ? submitted : job;
  if (facts.fixed) {
    verdict.length = {.parameter = length_name(*submitted), .searched = facts.fixed->length, .skipped = true};
  }
  verdict.reductions = due_.compile.reductions;
  verdict.raised = facts.room.raised;
  if (verdict.length && verdict.length->searched && !facts.open.empty()) verdict.length->skipped = true;
  return verdict;
}

JobVerdict Stage::without_depth_of_proof(JobVerdict verdict) const {
  if (!due_.is_proof()) return verdict;
  verdict.outcome.depth = facts.proofs.opening.depth;
  verdict.outcome.states = std::max(verdict.outcome.states, facts.proofs.opening.states);
  verdict.is_tallied = false;
  return verdict;
}

JobVerdict Stage::cut_short(SearchOutcome outcome, bool is_tallied) const {
  return for_job(round_->for_round(without_depth_of_proof({.program = due_.program,
                                                           .outcome = std::move(outcome),
                                                           .engine = due_.engine,
                                                           .is_tallied = is_tallied})));
}

JobVerdict Stage::violated(SearchOutcome outcome, Replayed replayed) const {
  Violated& violation = replayed.violation.value();
  const LeftOpen open = left_open_by(outcome);
  const bool is_tallied = !outcome.violation.value().is_of_runs || !outcome.level_widths.empty();
  outcome.violation.reset();
  JobVerdict verdict = cut_short(std::move(outcome), is_tallied);
  if (verdict.length) violation.length = verdict.length->searched;
  violation.raised = raised_in(*due_.program, verdict.length ? due_.raised : verdict.raised);
  verdict.violations = {std::move(violation)};
  verdict.trace = std::move(replayed.trace);
  judge_depths(verdict, open);
  return verdict;
}

JobVerdict Stage::without_trace(SearchOutcome outcome, Cause cause, const std::string& obstacle) const {
  const FoundViolation& found = outcome.violation.value();
  std::string reason = fmt::format("the search found a violation ({}) at depth {}, but {}",
                                   name_of(found.kind), found.depth, obstacle);
  if (cause == Cause::kLeftOutRuns) outcome.violation.reset();  // It has replayed, and does not stand.
  JobVerdict verdict = cut_short(std::move(outcome));
  verdict.withhold(cause, std::move(reason));
  return verdict;
}

JobVerdict Stage::undecided(JobVerdict verdict, const Needs& needs) const {
  verdict.outcome.violation.reset();
  if (facts.phase != Facts::Phase::kLastResort || !needs.unsized.empty()) {
    verdict.withhold(Cause::kDefaultBound, undecided_by(*job, needs));
    return verdict;
  }
  verdict.withhold(Cause::kDefaultBound,
                   "the default bounds show no violation, but " +
                       (needs.waiting.empty() ? "leave out some runs"
                                              : "make a step wait; " + how_to_state(*job, needs.waiting)));
  return verdict;
}

// A note has room for a path, but not for a trace.
JobVerdict Stage::replay_kept(const Kept& kept, const Errands& errands) const {
  Facts back = facts;
  back.room.raised = kept.raised;
  back.caution = kept.caution;
  back.kept = kept;
  const Stage then = with(std::move(back));
  Search searched = then.due_;
  searched.compile.reductions = kept.reductions;
  Replayed replayed = errands.replay(searched, kept.found());
  return replayed.violation
             ? then.violated(kept.outcome, std::move(replayed))
             : then.without_trace(kept.outcome, Cause::kRejected, "its trace did not replay again");
}

void Stage::doubt_other_kinds(JobVerdict& verdict) const {
  SearchOutcome& outcome = verdict.outcome;
  const Needs needs = needs_after(outcome);
  if (facts.phase != Facts::Phase::kChosen || !needs.waiting.empty() || !needs.unsized.empty()) {
    outcome.cause = Cause::kDefaultBound;
    outcome.reason = "other kinds of violation may need more room than a default bound gives";
  } else if (has_left_out_runs(*verdict.program, verdict.reached())) {
    outcome.cause = Cause::kLeftOutRuns;
    outcome.reason = "other kinds of violation may need strays or late loads that were not followed";
  } else if (needs_cycle_search(*job)) {
    outcome.cause = Cause::kLeftOutRuns;
    outcome.reason = "`starved` is sought only once there are no other kinds of violation";
  }
}

JobVerdict Stage::concluded(JobVerdict verdict) const {
  SearchOutcome& outcome = verdict.outcome;
  if (facts.phase == Facts::Phase::kLastResort) recall_too_large(verdict, facts);
  if (lists_kinds() && verdict.is(Verdict::kViolation) && outcome.cause == Cause::kNone)
    doubt_other_kinds(verdict);
  check_own_work(!facts.fixed || !verdict.is(Verdict::kSafe), "one length was to speak for all");
  if (!verdict.induction) verdict.induction = facts.induction;
  if (verdict.is(Verdict::kSafe)) judge_wraps(verdict, facts.wrap);
  if (!verdict.is(Verdict::kSafe)) verdict.survey = facts.survey;
  if (facts.survey_of_fixed && facts.survey_of_fixed->violation && verdict.is(Verdict::kIncomplete))
    verdict.survey = {.violation = facts.survey_of_fixed->violation};
  if (facts.wrap.tried.violation && !verdict.is(Verdict::kViolation))
    (verdict.survey ? *verdict.survey : verdict.survey.emplace()).near_wrap = facts.wrap.tried.violation;
  if (!facts.untried.empty())
    (verdict.survey ? *verdict.survey : verdict.survey.emplace()).untried = facts.untried;
  if (verdict.survey && verdict.survey->states < outcome.states)
    verdict.survey->states = 0;  // It is refuted.
  if (!verdict.is(Verdict::kIncomplete)) return verdict;
  if (outcome.cause == Cause::kDepthLimit && !options.limits.max_depth)
    outcome.reason += ", which `--max-depth` raises";
  if (!facts.lead.empty() && !outcome.violation) outcome.reason += "; " + facts.lead;
  return verdict;
}

}  // namespace ringcheck

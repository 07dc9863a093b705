#include "job/length/length_round.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/wire.h"
#include "job/default_bounds.h"
#include "job/fair_cycles.h"
#include "job/length/plan.h"
#include "job/own_room.h"
#include "job/parts/sum.h"
#include "language/frontend.h"
#include "language/held_clocks.h"
#include "language/length/length.h"
#include "language/tables/settings.h"

namespace ringcheck {
namespace {

std::shared_ptr<const Program> program_of_forms(const Search& whole, const std::string& note) {
  Program program = with_bounds(*whole.written, own_room(*whole.written, whole.raised));
  if (wire::decode<LengthProgress>(note).value_or(LengthProgress()).has_one_class) {
    program.variant.defines[std::string(kOneClassDefine)] = "true";
    program = build_program(program.variant);
  }
  return std::make_shared<const Program>(std::move(program));
}

class LengthRound final : public Round {
 public:
  LengthRound(Search whole, const std::string& note, bool has_parts)
      : written_(whole.written),
        program_(program_of_forms(whole, note)),
        parts_(has_parts ? parts_to_prove(*program_) : Parts()),
        progress_(
            LengthPlan(*written_, *program_, part_count(), wire::decode<LengthProgress>(note)).progress()) {
    due_ = std::move(whole);
    if (progress_.length) {
      due_.written = std::make_shared<const Program>(build_program(at_length(*written_, *progress_.length)));
      due_.raised = own_room(*due_.written, due_.raised);
      due_.program = std::make_shared<const Program>(with_bounds(*due_.written, due_.raised));
      due_.name = fmt::format("{}={}", length_name(*program_), *progress_.length);
      return;
    }
    due_.program = program_;
    due_.compile.refinement = progress_.refinement;
    due_.aim = Search::Aim::kProve;
    due_.name = "every " + length_name(*program_);
    if (part_count() > 1) {
      due_.program = std::make_shared<const Program>(parts_.programs.at(progress_.part));
      due_.part = progress_.part;
      due_.name += fmt::format(", part {} of {}", progress_.part + 1, part_count());
    }
  }

  Step next(const SearchOutcome& outcome, const Errands& errands) const override {
    JobVerdict own = verdict_of(due_.program, outcome);
    // Only a short length can have a fair goal or a lease, in code that the forms lack.
    if (own.is(Verdict::kSafe) && needs_cycle_search(*due_.written)) {
      add_cycles(own, errands.judge_cycles({due_.written->variant, due_.raised, due_.compile.reductions,
                                            due_.limits.max_states}));
      for (Violated& starved : own.violations) starved.length = progress_.length;
      if (!own.is(Verdict::kSafe)) return Ends{for_round(own)};
    }
    LengthProgress next = progress_;
    // The proof may lack this length's code, so a run that is left out here must keep the round from a
    // `safe`.
    if (next.length && next.held.empty() && own.outcome.cause == Cause::kLeftOutRuns) {
      next.held = own.outcome.reason;
      next.skipped_lengths = true;
    }
    LengthPlan plan(*written_, *program_, part_count(), next);
    if (outcome.verdict == Verdict::kSafe) {
      progress_.length ? plan.take_safe_length(*due_.program, without_default_waits(outcome))
                       : plan.take_proof(outcome);
    } else if (!progress_.length && is_alarm(outcome)) {
      plan.take_alarm(outcome);
    } else {
      return Ends{for_round(own)};
    }
    const LengthProgress& now = plan.progress();
    switch (plan.standing()) {
      case LengthPlan::Standing::kProved:
        // A search of forms alone says nothing of a short length at which a bound was felt.
        return Ends{.verdict = proved(now, outcome, errands),
                    .speaks_for_larger = !waits_at(now.witnessed) && !waits_at(now.unknown)};
      case LengthPlan::Standing::kUndecided:
        return Ends{.verdict = undecided(now), .maybe_stuck = now.alarm.value().cause == Cause::kMaybeStuck};
      default:
        return GoesOn{wire::encode(now)};
    }
  }

  JobVerdict for_round(JobVerdict verdict) const override {
    return with_length(std::move(verdict), progress_);
  }

 private:
  uint32_t part_count() const { return std::max<uint32_t>(parts_.programs.size(), 1); }

  // The job follows those up by itself, also where the forms lack the code that waited.
  SearchOutcome without_default_waits(SearchOutcome outcome) const {
    for (const DefaultBound& bound : default_bounds(*due_.written, *due_.program))
      outcome.coverage.at(bound.point) = 0;
    return outcome;
  }

  bool waits_at(const std::vector<uint8_t>& points) const {
    return !waits_of(*program_, {points.begin(), points.end()}).empty();
  }

  JobVerdict undecided(const LengthProgress& progress) const {
    JobVerdict verdict = verdict_of(program_, progress.alarm.value());
    verdict.withhold(
        Cause::kNoProof,
        fmt::format("no proof for every {} was found, though {} up to {} is safe; the proof keeps "
                    "meeting a run that may not exist",
                    length_name(*program_), progress.skipped_lengths ? "each one tried" : "each one",
                    progress.longest_safe));
    return with_length(std::move(verdict), progress);
  }

  // Forms stand for runs that may not exist, so a cover counts only once a real run has reached it.
  JobVerdict proved(const LengthProgress& progress, const SearchOutcome& last, const Errands& errands) const {
    SearchOutcome proof = progress.proof.value();
    if (!progress.held.empty()) {
      JobVerdict verdict = verdict_of(program_, proof);
      verdict.withhold(Cause::kLeftOutRuns, progress.held);
      return with_length(std::move(verdict), progress);
    }
    proof.workers = std::max(proof.workers, last.workers);
    proof.recoveries = last.recoveries;
    std::vector<uint8_t> witnessed = progress.witnessed;
    const auto is_doubtful = [&](const Points::Goal& goal) {
      return proof.coverage[goal.point] != 0 && witnessed[goal.point] == 0;
    };
    if (std::ranges::any_of(program_->points.goals, is_doubtful)) {
      std::ranges::transform(errands.sample_points(program_->variant, proof.depth), witnessed,
                             witnessed.begin(), std::bit_or{});
    }
    for (uint32_t point = 0; point < witnessed.size(); ++point) {
      proof.coverage[point] |= witnessed[point];
      if (progress.unknown[point] != 0) proof.unknown_points.push_back(point);
    }
    settle_unknown_points(parts_, proof);
    JobVerdict verdict = with_length(verdict_of(program_, proof), progress);
    LengthFacts& length = verdict.length.value();
    for (uint32_t goal = 0; goal < program_->points.goals.size(); ++goal) {
      if (is_doubtful(program_->points.goals[goal])) length.possible_covers.push_back(goal);
    }
    length.assumptions = progress.assumed;
    length.short_points = progress.short_points;
    length.claims = progress.claims;
    return verdict;
  }

  JobVerdict with_length(JobVerdict verdict, const LengthProgress& progress) const {
    verdict.length = {.parameter = length_name(*program_),
                      .from = std::min(progress.first_length.value_or(INT64_MAX), least_length(*program_)),
                      .searched = progress.length,
                      .skipped = progress.skipped_lengths,
                      .fixed_states = progress.fixed_states};
    return verdict;
  }

  std::shared_ptr<const Program> written_;
  std::shared_ptr<const Program> program_;
  Parts parts_;  // Those that are proved one by one, if any.
  LengthProgress progress_;
};

}  // namespace

std::unique_ptr<Round> length_round(Search whole, const std::string& note, bool has_parts) {
  return std::make_unique<LengthRound>(std::move(whole), note, has_parts);
}

}  // namespace ringcheck

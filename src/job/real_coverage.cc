#include "job/real_coverage.h"

#include "base/error.h"
#include "job/errands.h"
#include "language/frontend.h"
#include "language/length/length.h"
#include "language/tables/settings.h"
#include "reference/checker/checker.h"
#include "reference/merged/merged.h"

namespace ringcheck {
namespace {

constexpr uint64_t kStatesToConfirm = 100'000;
constexpr uint64_t kStatesToConfirmByBeam = 20'000;
// Runs without a crash are some of the job's own, but that may have been proved in far fewer states.
constexpr uint64_t kLeastStatesWithoutCrashes = 10'000'000;
constexpr uint64_t kGrowthWithoutCrashes = 16;

// Those by which a `safe` claims to have tested something.
std::vector<uint32_t> claimed_points(const Points& points, const std::vector<bool>& reached) {
  std::vector<uint32_t> claimed = {Points::kDone, Points::kProgress};
  std::ranges::transform(points.goals, std::back_inserter(claimed), &Points::Goal::point);
  std::ranges::transform(points.statements, std::back_inserter(claimed), &Points::Statement::point);
  std::erase_if(claimed, [&](uint32_t point) { return !reached[point]; });
  return claimed;
}

Variant without_budgets(Variant variant, std::initializer_list<const char*> budgets) {
  for (const char* budget : budgets)
    variant.defines[std::string(kSettingPrefix) + budget] = std::to_string(0);
  return variant;
}

// In the fast engine, which goes on to the first `progress`. Throws InputError.
void search_for_progress(const Variant& variant, JobVerdict& verdict, const Errands& errands) {
  const auto program = std::make_shared<const Program>(build_program(variant));
  const uint64_t max_states = kLeastStatesWithoutCrashes + kGrowthWithoutCrashes * verdict.outcome.states;
  const SmallOutcome found = errands.search_or_fail({.written = program,
                                                     .program = program,
                                                     .compile = {kHasty},
                                                     .limits = {.max_states = max_states,
                                                                .max_depth = UINT32_MAX,
                                                                .traces = false,
                                                                .stop_points = {Points::kProgress}}});
  if (found && reached_in(*program, *found)[Points::kProgress]) return;
  verdict.outcome.coverage[Points::kProgress] = 0;
  if (found && found->verdict == Verdict::kSafe) return;
  verdict.withhold(found && found->cause == Cause::kNoRoom ? Cause::kNoRoom : Cause::kNoProof,
                   "it has no violation, but no run without a crash was seen to make progress; check it with "
                   "`-D fabric.crashes=0`");
}

// Keeps the verdict's progress only if a run with no crash makes some, and withholds it if no search can
// tell. Gives whether sequence numbers allow that run. No variant with crashes has a length of `any`.
bool confirm_progress_without_crashes(JobVerdict& verdict, const Errands& errands) try {
  const Variant variant = without_budgets(verdict.program->variant, {"crashes"});
  const std::optional<UnconfirmedPoints> left = errands.find_unconfirmed(variant, {Points::kProgress});
  if (left && left->points.empty()) return true;
  if (left && left->are_unreachable) {
    verdict.outcome.coverage[Points::kProgress] = 0;
  } else {
    search_for_progress(variant, verdict, errands);
  }
  return false;
} catch (const InputError&) {
  return false;  // Without crashes it is no variant.
}

// A pass rests on a run that finishes or makes progress. Most beams find one once no fault can end a run
// early.
void confirm_by_runs_without_faults(const Program& program, std::vector<uint32_t>& points,
                                    const Errands& errands) {
  const uint32_t end = program.has_progress ? Points::kProgress : Points::kDone;
  if (std::ranges::count(points, end) == 0) return;
  const bool is_searched = program.loss + program.link_failures + program.nic_failures == 0 &&
                           !has_any_length(program) && (program.crashes == 0 || program.has_progress);
  if (is_searched) return;
  Variant variant = program.variant;
  if (has_any_length(program)) {
    const std::optional<Program> fixed = program_at_length(program, telling_length(program));
    if (!fixed) return;
    variant = fixed->variant;
  }
  const std::optional<UnconfirmedPoints> left = errands.find_unconfirmed(
      without_budgets(std::move(variant), {"crashes", "link_failures", "loss", "nic_failures"}), {end});
  if (left && left->points.empty()) std::erase(points, end);
}

}  // namespace

UnconfirmedPoints find_unconfirmed(const Program& program, std::vector<uint32_t> points) {
  const auto semantics = merged_semantics(program, Reductions().without(Reduction::kPulledSteps));
  const auto is_confirmed_by = [&](const ReferenceResult& found) {
    std::erase_if(points, [&](uint32_t point) { return found.coverage[point]; });
    return points.empty();
  };
  ReferenceOptions options;
  options.numbered = options.exact_numbers = true;
  options.judges_states = false;  // Only what they reach is asked.
  options.why_stop = [&](const ReferenceResult& so_far) {
    return is_confirmed_by(so_far) ? "confirmed" : "";
  };
  for (const uint32_t width : {4U, 32U, 256U, UINT32_MAX, 1U}) {
    options.beam = width;
    options.max_states = width == UINT32_MAX || width == 1 ? kStatesToConfirm : kStatesToConfirmByBeam;
    const ReferenceResult found = check_reference(*semantics, options);
    const bool has_seen_all =
        found.verdict == ReferenceResult::kSafe && std::ranges::max(found.levels) <= width;
    if (is_confirmed_by(found) || has_seen_all) return {std::move(points), true};
  }
  return {std::move(points), false};
}

void confirm_coverage(JobVerdict& verdict, const Errands& errands) {
  const Program& program = *verdict.program;
  if (!verdict.is(Verdict::kSafe)) return;
  const bool has_real_progress = program.crashes > 0 && verdict.reached()[Points::kProgress] &&
                                 confirm_progress_without_crashes(verdict, errands);
  const std::vector<bool> reached = verdict.reached();
  if (!verdict.is(Verdict::kSafe) || !reached[Points::kNeededNumbers]) return;
  UnconfirmedPoints left{claimed_points(program.points, reached)};
  if (has_real_progress) std::erase(left.points, Points::kProgress);
  if (!has_any_length(program)) left = errands.find_unconfirmed(program.variant, left.points).value_or(left);
  if (!left.are_unreachable) {
    confirm_by_runs_without_faults(program, left.points, errands);
    verdict.unconfirmed = std::move(left.points);
    return;
  }
  for (const uint32_t point : left.points) verdict.outcome.coverage[point] = 0;
}

}  // namespace ringcheck

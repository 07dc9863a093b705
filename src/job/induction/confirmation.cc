#include "job/induction/confirmation.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "compiler/compile.h"
#include "hunt/simulate.h"
#include "job/default_bounds.h"
#include "job/in_place.h"
#include "job/induction/copies.h"
#include "job/length/plan.h"
#include "job/length/points.h"
#include "language/length/length.h"

namespace ringcheck {
namespace {

constexpr uint64_t kStatesToConfirm = 10'000'000;
constexpr uint64_t kStatesOfAShortJob = 100'000;  // At least, for its compiles.
constexpr uint64_t kRunsToConfirm = 200;
constexpr uint64_t kWorkToConfirm = 1'000'000'000;

class Confirmation {
 public:
  Confirmation(const Program& job, Induction proof)
      : job_(job), confirmed_{std::move(proof)}, unknown_(job.points.count) {
    confirmed_.outcome.coverage.resize(job.points.count);
  }

  Confirmed make() && {
    if (!has_short_lengths() || !has_smaller_copy() || !has_runs()) return std::move(confirmed_);
    std::vector<uint8_t>& coverage = confirmed_.outcome.coverage;
    for (uint32_t point = 0; point < coverage.size(); ++point) {
      if (unknown_[point] != 0 && coverage[point] == 0) confirmed_.outcome.unknown_points.push_back(point);
    }
    for (uint32_t cover = 0; cover < job_.points.goals.size(); ++cover) {
      if (coverage[job_.points.goals[cover].point] == 0)
        confirmed_.induction.possible_covers.push_back(cover);
    }
    // The counters have no bound at which a step waits, so a proof holds for every larger one.
    const auto forget = [&](uint32_t point) {
      coverage[point] = 0;
      std::erase(confirmed_.outcome.unknown_points, point);
    };
    for (const uint32_t point : {Points::kStoresFull, Points::kPrivateStoresFull}) forget(point);
    for (uint32_t pair = 0; pair < job_.queue_pairs.size(); ++pair)
      forget(job_.points.full(pair, Points::kPlacementQueue));
    for (const DefaultBound& bound : default_bounds(job_, job_)) forget(bound.point);
    return std::move(confirmed_);
  }

 private:
  // Nothing, unless it is safe.
  std::optional<JobVerdict> searched(const Sizes& sizes) {
    JobVerdict verdict = decided_in_place(program_at_sizes(job_, sizes).value(), states_left_);
    states_left_ -= std::min(states_left_, std::max(verdict.outcome.states, kStatesOfAShortJob));
    confirmed_.induction.smaller_states += verdict.outcome.states;
    if (!verdict.is(Verdict::kSafe)) {
      confirmed_.induction.why_not =
          fmt::format("an invariant was found, but with {} the search {}", options_of_sizes(sizes),
                      verdict.is(Verdict::kViolation) ? "finds a violation" : "gives no verdict");
      return {};
    }
    std::vector<uint8_t> unknown(verdict.program->points.count);
    for (const uint32_t point : verdict.outcome.unknown_points) unknown[point] = 1;
    add_points(*verdict.program, unknown, job_, unknown_);
    add_points(*verdict.program, verdict.outcome.coverage, job_, confirmed_.outcome.coverage);
    return verdict;
  }

  bool has_short_lengths() {
    if (!has_any_length(job_)) return true;
    LengthPlan plan(job_, job_, 1, {});
    while (const std::optional<int64_t> length = plan.progress().length) {
      const std::optional<JobVerdict> safe = searched({{length_name(job_), *length}});
      if (!safe) return false;
      plan.take_safe_length(*safe->program, safe->outcome);
    }
    const LengthProgress& progress = plan.progress();
    ensure(!progress.skipped_lengths, "a short length was left out");
    confirmed_.length = {.parameter = length_name(job_),
                         .from = progress.first_length.value_or(least_length(job_)),
                         .assumptions = progress.assumed,
                         .short_points = progress.short_points,
                         .claims = progress.claims};
    return true;
  }

  // A cover counts only at the job's own sizes.
  bool has_smaller_copy() {
    std::vector<uint8_t>& coverage = confirmed_.outcome.coverage;
    const std::vector<uint8_t> own = coverage;
    if (!searched(confirmed_.induction.smaller)) return false;
    for (const Points::Goal& cover : job_.points.goals) {
      unknown_[cover.point] |= std::exchange(coverage[cover.point], own[cover.point]);
    }
    return true;
  }

  bool has_runs() {
    const Program prompt = with_fixed_length(job_).value();
    const Program fixed = with_bounds(prompt, all_late_receives(prompt));
    const Simulation made = simulate(*compile(fixed, {kHasty}),
                                     {.runs = kRunsToConfirm, .work = kWorkToConfirm, .shrinking_work = 0});
    confirmed_.induction.runs = made.runs.started;
    add_points(fixed, made.outcome.coverage, job_, confirmed_.outcome.coverage);
    if (made.outcome.violation)
      confirmed_.induction.why_not = "an invariant was found, but a random run meets a violation";
    return !made.outcome.violation;
  }

  const Program& job_;
  Confirmed confirmed_;
  std::vector<uint8_t> unknown_;
  uint64_t states_left_ = kStatesToConfirm;
};

}  // namespace

Confirmed confirm_induction(const Program& job, Induction proof) {
  try {
    return Confirmation(job, proof).make();
  } catch (const InputError&) {
    proof.why_not = "an invariant was found, but its checks pass a limit of the language";
    return {proof};
  }
}

}  // namespace ringcheck

#include "job/round.h"

#include <fmt/core.h>

#include "language/frontend.h"

namespace ringcheck {
namespace {

std::string why_runs_are_left_out(const Program& program, const std::vector<bool>& reached) {
  if (const Points::Statement* held = program.points.first_held_load(reached)) {
    return fmt::format(
        "no violation was found, but on Arm the load at {} can run out of order in more ways than the model "
        "can try; put a `load_fence` behind it",
        file_and_line(program.variant, held->where));
  }
  return fmt::format(
      "no violation was found, but after a reset of {} a request can run twice or get another's answer "
      "in more ways than the model can try; use `reuse = fresh`, or let both ends wait for `drained` before "
      "either resets, and post only once both have",
      first_with_stray(program, reached)->name);
}

}  // namespace

JobVerdict verdict_of(std::shared_ptr<const Program> program, SearchOutcome outcome) {
  JobVerdict verdict{.program = std::move(program), .outcome = std::move(outcome)};
  const std::vector<bool> reached = verdict.reached();
  if (verdict.is(Verdict::kSafe) && has_left_out_runs(*verdict.program, reached))
    verdict.withhold(Cause::kLeftOutRuns, why_runs_are_left_out(*verdict.program, reached));
  return verdict;
}

}  // namespace ringcheck

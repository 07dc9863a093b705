#include "induction/prove.h"

#include "induction/check/check.h"
#include "induction/guess/habits.h"
#include "induction/guess/weaken.h"
#include "induction/translation/translate.h"

namespace ringcheck::induction {
namespace {

constexpr int64_t kLeastScaleOfRuns = 16;
constexpr uint64_t kMovesOfFirstLook = 600;  // Each is for one unit of the scale.
constexpr uint64_t kMovesOfGuess = 6000;

uint64_t prove_or_throw(const Program& program, const ProofOptions& options, Effort& effort) {
  const System plain = translate(program, {}, effort).system;
  const int64_t scale = scale_of(plain);
  RunPlan runs{control_splits(plain), std::max(scale, kLeastScaleOfRuns), kMovesOfFirstLook * scale,
               options.heeds_random_runs};
  const Habits habits = habits_of(plain, runs, effort);

  const System system = translate(program, habits.trackings, effort).system;
  Candidate candidate(system, templates_for(system, habits.is_rare), effort);
  runs.splits = candidate.splits();
  runs.moves = kMovesOfGuess * scale;
  run_at_random(system, runs, effort, [&](const Control& control, Runner& runner, walking::Dice& dice) {
    candidate.add_sample(control, runner, dice);
  });
  candidate.generalise(runs.scale);
  const Invariant invariant = weaken(system, candidate, effort);

  check_invariant(system, invariant, effort);
  return invariant.facts.size();
}

}  // namespace

Attempt prove(const Program& program, const ProofOptions& options, const std::stop_token& stop) {
  const Interruptible interruptible(stop);
  Effort effort(options.effort);
  const TermPool pool(effort);
  Attempt attempt;
  try {
    attempt.controls = prove_or_throw(program, options, effort);
  } catch (const Unproved& unproved) {
    attempt.obstacle = unproved.obstacle;
    attempt.why = unproved.what();
  }
  attempt.effort = effort.spent();
  return attempt;
}

}  // namespace ringcheck::induction

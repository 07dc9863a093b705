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

// Gives the number of controls.
uint64_t prove_with(const System& system, Templates templates, RunPlan runs, Effort& effort) {
  runs.splits = templates.splits;
  Candidate candidate(system, std::move(templates), effort);
  run_at_random(system, runs, effort, [&](const Control& control, Runner& runner, walking::Dice& dice) {
    candidate.add_sample(control, runner, dice);
  });
  candidate.generalise(runs.scale);
  const Invariant invariant = weaken(system, candidate, effort);
  check_invariant(system, invariant, effort);
  return invariant.facts.size();
}

uint64_t prove_or_throw(const Program& program, const ProofOptions& options, Effort& effort) {
  const System plain = translate(program, {}, effort).system;
  const int64_t scale = scale_of(plain);
  RunPlan runs{control_splits(plain), std::max(scale, kLeastScaleOfRuns), kMovesOfFirstLook * scale,
               options.heeds_random_runs};
  const Habits habits = habits_of(plain, runs, effort);
  runs.moves = kMovesOfGuess * scale;

  const System system = translate(program, habits.trackings, effort).system;
  const std::vector<Templates> ladder = templates_for(system, habits.is_rare);
  for (const Templates& templates : std::span(ladder).first(ladder.size() - 1)) {
    try {
      return prove_with(system, templates, runs, effort);
    } catch (const Unproved& unproved) {
      if (unproved.obstacle != Obstacle::kAlarm) throw;
    }
  }
  return prove_with(system, ladder.back(), runs, effort);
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

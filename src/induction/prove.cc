#include "induction/prove.h"

#include "induction/check/check.h"
#include "induction/guess/habits.h"
#include "induction/guess/weaken.h"
#include "induction/translation/translate.h"

namespace ringcheck::induction {
namespace {

constexpr int64_t kLeastScaleOfRuns = 16;
constexpr uint64_t kMovesOfARound = 600;  // For each unit of the scale.
constexpr uint64_t kFirstRounds = 4;
constexpr uint64_t kMovesWorthNews = 300;

// Gives the number of controls.
uint64_t prove_with(const System& system, Templates templates, RunPlan plan, Effort& effort) {
  plan.splits = templates.splits;
  Candidate candidate(system, std::move(templates), effort);
  RandomRuns runs(system, plan, effort, std::bind_front(&Candidate::add_sample, &candidate));
  const uint64_t moves = kMovesOfARound * scale_of(system);
  runs.run(kFirstRounds * moves);
  candidate.find_families(plan.scale);
  // A run finds a state that breaks a fact for less than z3 does, until such states are rare.
  for (uint64_t news = moves; news > moves / kMovesWorthNews;) news = runs.run(moves);
  candidate.generalise();
  const Invariant invariant = weaken(system, candidate, effort);
  check_invariant(system, invariant, effort);
  return invariant.facts.size();
}

uint64_t prove_or_throw(const Program& program, const ProofOptions& options, Effort& effort) {
  const System plain = translate(program, {}, effort).system;
  const int64_t scale = scale_of(plain);
  const RunPlan runs{control_splits(plain), std::max(scale, kLeastScaleOfRuns), options.heeds_random_runs};
  const Habits habits = habits_of(plain, runs, kMovesOfARound * scale, effort);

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

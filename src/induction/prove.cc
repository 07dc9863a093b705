#include "induction/prove.h"

#include "induction/check/check.h"
#include "induction/check/saved_invariant.h"
#include "induction/guess/habits.h"
#include "induction/guess/weaken.h"
#include "induction/mapping/run_mapping.h"
#include "language/frontend.h"

namespace ringcheck::induction {
namespace {

constexpr int64_t kLeastScaleOfRuns = 16;
constexpr uint64_t kMovesOfARound = 600;  // For each unit of the scale.
constexpr uint64_t kFirstRounds = 4;
constexpr uint64_t kMovesWorthNews = 300;
constexpr uint64_t kRunsToMap = 20;
constexpr uint64_t kMostRunsTried = 60;

// All that passes from the search for a proof to its check.
struct Certificate {
  std::vector<Tracking> trackings;
  SavedInvariant invariant;
};

Invariant guess_with(const System& system, Templates templates, RunPlan plan, Effort& effort) {
  plan.splits = templates.splits;
  Candidate candidate(system, std::move(templates), effort);
  RandomRuns runs(system, plan, effort, std::bind_front(&Candidate::add_sample, &candidate));
  const uint64_t moves = kMovesOfARound * scale_of(system);
  runs.run(kFirstRounds * moves);
  candidate.find_families(plan.scale);
  // A run finds a state that breaks a fact for less than z3 does, until such states are rare.
  for (uint64_t news = moves; news > moves / kMovesWorthNews;) {
    news = runs.run(moves);
  }
  candidate.generalise();
  return weaken(system, candidate, effort);
}

// It shares no term, no translation and no solver with the guess.
void check_from_scratch(const Program& program, const Certificate& certificate, Effort& effort) {
  const TermPool pool(effort);
  const System system = translate(program, certificate.trackings, effort).system;
  check_invariant(system, loaded(system, certificate.invariant), effort);
}

Certificate find_proof(const Program& program, const ProofOptions& options, Effort& effort) {
  const TermPool pool(effort);
  System system = translate(program, {}, effort).system;
  const int64_t scale = scale_of(system);
  const RunPlan runs{control_splits(system), std::max(scale, kLeastScaleOfRuns), options.heeds_random_runs};
  const Habits habits = habits_of(system, runs, kMovesOfARound * scale, effort);
  if (habits.trackings != std::vector<Tracking>(habits.trackings.size()))
    system = translate(program, habits.trackings, effort).system;

  const std::vector<Templates> ladder = templates_for(system, habits.is_rare);
  for (const Templates* templates = ladder.data();; ++templates) {
    try {
      Certificate certificate{habits.trackings, saved(system, guess_with(system, *templates, runs, effort))};
      check_from_scratch(program, certificate, effort);
      return certificate;
    } catch (const Unproved& unproved) {
      if (unproved.obstacle != Obstacle::kAlarm || templates == &ladder.back()) throw;
    }
  }
}

// A run that a hazard excuses, or whose search is too large, shows nothing.
void map_runs_of(const Program& small) {
  Effort unlimited(UINT64_MAX);
  const TermPool pool(unlimited);
  const Translation translation = translate(small, {}, unlimited);
  const Fabric fabric(small);
  uint64_t mapped = 0;
  for (uint64_t seed = 0; seed < kMostRunsTried && mapped < kRunsToMap; ++seed) {
    const MappedRun::Kind kind = map_run(translation, random_run(fabric, seed)).kind;
    if (kind == MappedRun::kLost)
      throw Unproved(Obstacle::kAlarm, "induction's counters lack a run, which is a bug in ringcheck");
    if (kind == MappedRun::kViolation)
      throw Unproved(Obstacle::kRun, "a run at smaller sizes has a violation");
    mapped += kind == MappedRun::kWhole || kind == MappedRun::kSteps ? 1 : 0;
  }
  if (mapped < kRunsToMap)
    throw Unproved(Obstacle::kAlarm,
                   "too few runs at smaller sizes could be held against induction's counters");
}

void note_obstacle(Attempt& attempt, const auto& work) {
  try {
    work();
  } catch (const Unproved& unproved) {
    attempt.obstacle = unproved.obstacle;
    attempt.why = unproved.what();
    attempt.details = unproved.details;
  }
}

}  // namespace

Attempt prove(const Program& program, const ProofOptions& options, const std::stop_token& stop) {
  const Interruptible interruptible(stop);
  Effort effort(options.effort, options.heeds_forecasts);
  Attempt attempt;
  note_obstacle(attempt,
                [&] { attempt.controls = find_proof(program, options, effort).invariant.facts.size(); });
  attempt.effort = effort.spent();
  return attempt;
}

Attempt answer(const Request& request) {
  Attempt attempt{Obstacle::kRefused};
  for (const Variant& variant : request.variants) {
    const uint64_t spent = attempt.effort;
    attempt = prove(build_program(variant), {.effort = request.effort - spent, .heeds_forecasts = true});
    attempt.effort += spent;
    if (attempt.is_proof() || attempt.obstacle == Obstacle::kEffort || attempt.effort >= request.effort)
      break;
  }
  if (!attempt.is_proof()) return attempt;
  note_obstacle(attempt, [&] {
    map_runs_of(build_program(request.small));
    attempt.mapped_runs = kRunsToMap;
  });
  return attempt;
}

}  // namespace ringcheck::induction

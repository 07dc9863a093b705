// Uniform choices almost never hold one packet back while a whole protocol runs past it, and spend their
// faults in the first few steps. So each run draws a speed for every kind of step of every actor, over a wide
// range, redraws them now and then, and has a fault rate of its own. After a time-out, what the failed end
// leaves behind is held for a random time, so that it can land on a later lap of a ring.
#include "reference/checker/simulate.h"

#include <algorithm>
#include <random>
#include <unordered_set>

#include "reference/merged/merged.h"
#include "reference/stuck/hang_run.h"
#include "reference/stuck/progress_search.h"
#include "reference/stuck/state_set.h"
#include "reference/trace/step_words.h"

namespace ringcheck {
namespace {

// Once a run is done, it ends after this many steps that reach no new state, and more if there are many
// threads.
constexpr uint64_t kStepsAfterDone = 200;
constexpr uint64_t kStepsPerThread = 16;
// A heartbeat reaches new states for ever, and would leave no time for other runs. So past this many steps,
// runs that are done get only half of all.
constexpr uint64_t kFreeStepsAfterDone = 2'000'000;
constexpr uint64_t kFirstPatience = 256;   // Steps without progress before asking whether the run is stuck.
constexpr uint64_t kStuckStates = 20'000;  // That one such question may visit.
constexpr uint64_t kHeldSlowdown = 1 << 16;
constexpr uint64_t kWitnessRuns = 8;
constexpr uint64_t kWitnessSteps =
    4'000;  // For each run, though a run that makes progress may use up the rest.

class Scheduler {
 public:
  Scheduler(const Fabric& fabric, uint64_t seed)
      : random_(seed), actors_(std::max(fabric.actors(StepKind::kThread), fabric.program().ends())) {}

  void begin_run() {
    fault_odds_ = uint64_t{4} << below(11);
    change_odds_ = uint64_t{8} << below(8);
    speeds_.resize(kSteps.kSize * actors_);
    change_speeds();
    held_until_.assign(speeds_.size(), 0);
  }

  // `steps` is in the order of Fabric::list_all(), and is not empty. With `calming`, threads and faults go
  // last.
  Step pick(std::span<const Step> steps, bool calming) {
    ++now_;
    if (below(change_odds_) == 0) {
      change_speeds();
    }
    const size_t ordinary = std::ranges::count_if(steps, [](Step step) { return !is_fault(step.kind); });
    if (ordinary == 0 || (ordinary < steps.size() && !calming && below(fault_odds_) == 0)) {
      return steps[ordinary + below(steps.size() - ordinary)];
    }
    if (calming) {
      return steps[ordinary - 1];
    }
    Step chosen;
    uint64_t total = 0;
    for (size_t first = 0, end = 0; first < ordinary; first = end) {
      const auto same_actor = [&](Step step) {
        return step.kind == steps[first].kind && step.actor == steps[first].actor;
      };
      end = std::find_if_not(steps.begin() + first, steps.end(), same_actor) - steps.begin();
      const size_t index = index_of(steps[first].kind, steps[first].actor);
      const uint64_t speed = held_until_[index] > now_ ? 1 : speeds_[index] * kHeldSlowdown;
      total += speed;
      if (below(total) < speed) {
        chosen = steps[first + below(end - first)];
      }
    }
    return chosen;
  }

  // Any step but a fault, if there is one, with no regard to speeds.
  Step pick_fairly(std::span<const Step> steps) {
    std::vector<Step> ordinary;
    std::ranges::copy_if(steps, std::back_inserter(ordinary), [](Step step) { return !is_fault(step.kind); });
    return ordinary.empty() ? steps[0] : ordinary[below(ordinary.size())];
  }

  // Holds back either the packets of an end that has just timed out, or the placing of them.
  void hold_leftovers(EndId end) {
    const uint64_t until = now_ + below(uint64_t{16} << below(9));
    held_until_[index_of(StepKind::kVanish, end)] = below(4) == 0 ? 0 : UINT64_MAX;
    held_until_[below(2) == 0 ? index_of(StepKind::kAccept, end) : index_of(StepKind::kPlace, peer_of(end))] =
        until;
  }

 private:
  size_t index_of(StepKind kind, uint32_t actor) const { return static_cast<size_t>(kind) * actors_ + actor; }

  // The standard distributions differ between libraries; the generator does not.
  uint64_t below(uint64_t bound) { return random_() % bound; }

  void change_speeds() {
    for (uint64_t& speed : speeds_) {
      speed = below(6) == 0 ? 1 : uint64_t{32} << below(4);
    }
  }

  std::mt19937_64 random_;
  size_t actors_;
  std::vector<uint64_t> speeds_;
  std::vector<uint64_t> held_until_;
  uint64_t now_ = 0;  // Counts steps.
  uint64_t fault_odds_ = 1;
  uint64_t change_odds_ = 1;
};

class Simulator {
 public:
  Simulator(const Program& program, const SimulationOptions& options)
      : fabric_(program),
        merged_(merged_semantics(program)),
        options_(options),
        scheduler_(fabric_, options.seed),
        coverage_(program) {}

  Simulation run_all() {
    while (!result_.trace && result_.runs < options_.runs &&
           !(options_.should_stop && options_.should_stop())) {
      path_.clear();
      reached_done_ = false;
      const std::optional<ViolationKind> kind = run_once();
      ++result_.runs;
      result_.steps += path_.size();
      result_.runs_done += reached_done_ ? 1 : 0;
      if (kind) {
        fabric_.start(state_);
        result_.trace = make_trace(fabric_.program(), without_cycles(fabric_, state_, path_), *kind);
      }
    }
    result_.coverage = std::move(coverage_.flags);
    return std::move(result_);
  }

 private:
  std::optional<ViolationKind> run_once() {
    scheduler_.begin_run();
    Outcome outcome = fabric_.start(state_, &coverage_);
    uint64_t idle = 0;  // Steps since the last progress, or once done, the last new state.
    const uint64_t most_idle = kStepsAfterDone + kStepsPerThread * fabric_.program().threads.size();
    const bool lingers = steps_after_done_ <= kFreeStepsAfterDone + result_.steps / 2;
    seen_after_done_.clear();
    uint64_t patience = kFirstPatience;
    while (outcome.ok()) {
      fabric_.observe(state_, coverage_);
      reached_done_ = fabric_.done(state_);
      steps_.clear();
      fabric_.list_all(state_, steps_);
      const bool quiet = std::ranges::all_of(
          steps_, [](Step step) { return step.kind == StepKind::kThread || is_fault(step.kind); });
      undecided_ = undecided_ && idle > 0;
      const bool suspect = quiet && (idle >= patience || is_dead_end());
      if (const std::optional<ViolationKind> kind = judge(quiet, suspect)) {
        return kind;
      }
      patience *= suspect && idle >= patience ? 2 : 1;
      if (steps_.empty() || path_.size() >= options_.max_steps ||
          (reached_done_ && quiet && idle > most_idle)) {
        return std::nullopt;
      }
      // Before it is given up, a service that was drawn to be slow gets its turn.
      const bool fair = reached_done_ && idle > most_idle / 2 && idle <= most_idle;
      path_.push_back(fair ? scheduler_.pick_fairly(steps_) : scheduler_.pick(steps_, idle >= patience));
      outcome = fabric_.apply(state_, path_.back(), &coverage_);
      steps_after_done_ += reached_done_ ? 1 : 0;
      idle = outcome.progress || (reached_done_ && lingers && is_new_after_done()) ? 0 : idle + 1;
      if (is_time_out(path_.back().kind)) {
        scheduler_.hold_leftovers(path_.back().actor);
      }
    }
    result_.runs_aborted += outcome.kind == Outcome::kAborted ? 1 : 0;
    return outcome.kind == Outcome::kViolation ? std::optional(outcome.violation.kind) : std::nullopt;
  }

  bool is_dead_end() const { return steps_.empty() || is_fault(steps_.front().kind); }

  bool is_new_after_done() {
    encode(state_, bytes_);
    return seen_after_done_.insert(StateSet::hash(bytes_)).second;
  }

  std::optional<ViolationKind> judge(bool quiet, bool suspect) {
    std::optional<Violation> broken = fabric_.broken_invariant(state_);
    if (!broken && reached_done_ && quiet) {
      broken = fabric_.broken_final(state_);
    }
    if (broken) {
      return broken->kind;
    }
    if (!suspect || reached_done_ || (undecided_ && !is_dead_end())) {
      return std::nullopt;
    }
    const ProgressSearch::Answer answer = ProgressSearch(*merged_).from(state_, kStuckStates);
    undecided_ = answer == ProgressSearch::kUndecided;
    return answer == ProgressSearch::kImpossible ? std::optional(ViolationKind::kStuck) : std::nullopt;
  }

  Fabric fabric_;
  std::unique_ptr<Semantics> merged_;  // For `stuck`.
  const SimulationOptions& options_;
  Scheduler scheduler_;
  Coverage coverage_;
  State state_;
  bool reached_done_ = false;
  bool undecided_ = false;         // A question since the last progress was, and the next might take as long.
  uint64_t steps_after_done_ = 0;  // Of all runs.
  std::unordered_set<uint64_t> seen_after_done_;
  std::string bytes_;
  std::vector<Step> steps_;
  std::vector<Step> path_;
  Simulation result_;
};

}  // namespace

Simulation simulate(const Program& program, const SimulationOptions& options) {
  return Simulator(program, options).run_all();
}

// These runs have no faults, since a write that is posted again is not the reuse of a slot.
std::vector<bool> arrays_written_twice(const Program& program) {
  const Fabric fabric(program);
  std::vector<bool> twice(program.arrays.size());
  std::mt19937_64 random(program.words);
  State state;
  std::vector<Step> steps;
  for (uint64_t budget = kWitnessRuns * kWitnessSteps, run = 0; run < kWitnessRuns && budget > 0; ++run) {
    std::vector<bool> written(program.words);
    bool running = fabric.start(state).ok();
    for (uint64_t idle = 0; running && budget > 0 && idle < kWitnessSteps; --budget, ++idle) {
      steps.clear();
      fabric.list_all(state, steps);
      std::erase_if(steps, [](Step step) { return is_fault(step.kind); });
      if (steps.empty() || (idle > kStepsAfterDone && fabric.done(state))) {
        break;
      }
      const Step step = steps[random() % steps.size()];
      Effects effects;
      const Outcome outcome = fabric.apply(state, step, &effects);
      running = outcome.ok();
      idle = outcome.progress ? 0 : idle;
      if (step.kind == StepKind::kPlace && !effects.writes.empty()) {
        const uint32_t address = effects.writes.front().address;
        twice[fabric.array_of(address)] = twice[fabric.array_of(address)] || written[address];
        written[address] = true;
      }
    }
  }
  return twice;
}

}  // namespace ringcheck

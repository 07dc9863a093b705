#include "job/filling_runs.h"

#include <algorithm>
#include <array>
#include <boost/container_hash/hash.hpp>
#include <optional>
#include <random>
#include <span>
#include <tuple>
#include <utility>

#include "base/error.h"
#include "language/length/length.h"
#include "merge/hang_graph.h"
#include "reference/fabric/sample_steps.h"

namespace ringcheck {
namespace {

// The queue may fill only after a handshake or a failover, so each run begins with so many steps at random.
constexpr std::array<uint32_t, 5> kFreeSteps = {0, 10, 30, 100, 2000};
constexpr uint32_t kFaultsWhileFree = 4;  // About so many of those may be faults.
// Runs that end early are followed by more.
constexpr uint32_t kLeastRuns = 10;
constexpr uint32_t kMostRuns = 120;
constexpr uint64_t kStepsOfAllRuns = 16'000;
// A run ends once its state has not grown for so many steps of each thread.
constexpr uint32_t kFillingPatience = 100;
constexpr uint32_t kStepsBetweenLooks = 7;
// Where a long queue can be drained in any order, each step is slow. A queue that is still growing after this
// much work is too long for any search, and counts as full.
constexpr uint64_t kMostWork = 2'000'000'000;
constexpr size_t kLongQueue = 32;
constexpr int64_t kLengthOfRuns = 100'000;

bool may_end_old_values(const State& state, Step step) {
  return step.kind == StepKind::kThread && !state.threads[step.actor].old_values.empty();
}

bool drains(const Fabric& fabric, const State& state, Step step, const DefaultBound& bound) {
  using enum StepKind;
  if (bound.pair == kNone) return step.kind == kCommitStore || step.kind == kDrain;
  if (bound.holds_notices()) {
    return step.kind == kThread &&
           needs(fabric.instruction(state, step.actor).code, of(Condition::kNotice)) &&
           fabric.picked(state, step) / 2 == bound.pair;
  }
  if (!is_of_end(step.kind) || step.actor / 2 != bound.pair) return false;
  if (bound.queue == Points::kStaleRequests) {
    return step.kind == kAcceptStale || step.kind == kLoseStale || step.kind == kExecute ||
           step.kind == kExpire || step.kind == kVanish;
  }
  if (bound.queue == Points::kSendQueue) return step.kind == kAcknowledge || step.kind == kCompleteAny;
  return step.kind == kPlace || is_of_datagram(step.kind);
}

// A loop that may end in each round soon does, unless its thread chooses the same way each time.
Step habit_of(const State& state, Step drawn, std::span<const Step> steps, uint32_t seed) {
  if (drawn.kind != StepKind::kThread) return drawn;
  const auto rank = [&](Step step) {
    return std::minstd_rand(
        boost::hash_value(std::tuple(seed, step.actor, state.threads[step.actor].pc, step.which)))();
  };
  for (const Step step : steps) {
    if (step.kind == drawn.kind && step.actor == drawn.actor && rank(step) < rank(drawn)) drawn = step;
  }
  return drawn;
}

// Any item of a placement queue may be the next to go, so listing them takes as long as it is. Of a long
// queue that is to be filled, only the head is offered.
std::vector<Step> steps_to_fill(const Fabric& fabric, const State& state, const DefaultBound& bound,
                                std::mt19937_64& random) {
  std::vector<Step> heads;
  size_t longest = 0;
  if (bound.pair != kNone && bound.queue == Points::kPlacementQueue) {
    for (const EndId end : {2 * bound.pair, 2 * bound.pair + 1}) {
      longest = std::max(longest, state.ends[end].placement.size());
      if (fabric.enabled(state, {StepKind::kPlace, end})) heads.push_back({StepKind::kPlace, end});
    }
  }
  if (longest < kLongQueue || heads.empty()) return sample_steps(fabric, state, random);
  std::vector<Step> steps = sample_steps(fabric, state, random, bound.pair);
  steps.insert(steps.end(), heads.begin(), heads.end());
  return steps;
}

// Adds the steps that it takes to `spent`.
bool run_fills(const Fabric& fabric, State state, const DefaultBound& bound, uint32_t seed, uint64_t& spent) {
  std::mt19937_64 random(seed);
  Coverage reached(fabric.program());
  const uint32_t free_steps = kFreeSteps.at(seed % kFreeSteps.size());
  const uint64_t patience = kFillingPatience * (state.threads.size() + 2);
  // Under `arm`, `stores` also bounds the old values of a word, and committing stores adds to those.
  const bool piles_old_values = bound.pair == kNone && fabric.program().cpu == Cpu::kArm && seed % 3 == 2;
  // By thread: its guard was false, and nothing has happened since.
  std::vector<bool> spinning(state.threads.size());
  std::string bytes;
  encode(state, bytes);
  const size_t least = bytes.size();
  size_t largest = least;
  uint64_t grew_at = free_steps;
  uint64_t work = 0;
  for (uint64_t taken = 0; taken < grew_at + patience && work < kMostWork && !reached.flags[bound.point];
       ++taken, ++spent) {
    std::vector<Step> steps = steps_to_fill(fabric, state, bound, random);
    const bool is_free = taken < free_steps;
    if (!is_free || random() % free_steps >= kFaultsWhileFree)
      std::erase_if(steps, [&](Step step) {
        return step.kind != StepKind::kAcceptStale && is_never_a_way(fabric.program(), step);
      });
    const auto draining = std::ranges::partition(steps, [&](Step step) {
      const bool spins = step.kind == StepKind::kThread && spinning[step.actor];
      return is_free || (!spins && !(piles_old_values ? may_end_old_values(state, step)
                                                      : drains(fabric, state, step, bound)));
    });
    const size_t others = steps.size() - draining.size();
    if (others == 0 || taken % kStepsBetweenLooks == 0) fabric.observe(state, reached);
    if (!is_free && taken % kStepsBetweenLooks == 0) {
      encode(state, bytes);
      if (bytes.size() > std::exchange(largest, std::max(largest, bytes.size()))) grew_at = taken;
    }
    work += (largest - least) * (1 + draining.size());
    if (steps.empty()) break;
    steps.resize(others > 0 ? others : steps.size());
    const Step drawn = steps[random() % steps.size()];
    const Step step = is_free || seed % 2 == 0 ? drawn : habit_of(state, drawn, steps, seed);
    const Outcome outcome = fabric.apply(state, step, &reached);
    if (!outcome.ok()) break;
    if (step.kind != StepKind::kThread || outcome.moved) {
      spinning.assign(spinning.size(), false);
    } else if (outcome.retried) {
      spinning[step.actor] = true;
    }
  }
  return reached.flags[bound.point] || work >= kMostWork;
}

bool some_run_fills(const Fabric& fabric, const State& start, const DefaultBound& bound) {
  uint64_t spent = 0;
  for (uint32_t seed = 0; seed < kMostRuns && (seed < kLeastRuns || spent < kStepsOfAllRuns); ++seed) {
    if (run_fills(fabric, start, bound, seed, spent)) return true;
  }
  return false;
}

// The receives of one adapter's ends have a limit together.
bool is_within_limits(const Program& written, const Bounds& room) {
  try {
    with_bounds(written, room);
    return true;
  } catch (const InputError&) {
    return false;
  }
}

}  // namespace

bool is_endless(const Program& written, const std::string& name) {
  if (has_any_length(written)) {
    const std::optional<Program> fixed = program_at_length(written, kLengthOfRuns);
    return !fixed || is_endless(*fixed, name);
  }
  const auto fills_with = [&](const Bounds& room) {
    const Program program = with_bounds(written, room);
    const Fabric fabric(program);
    State start;
    return fabric.start(start).ok() &&
           std::ranges::any_of(default_bounds(written, program), [&](const DefaultBound& bound) {
             return bound.name == name && some_run_fills(fabric, start, bound);
           });
  };
  // The other defaults have as much room, so that none of them holds the run back. But a run may need to see
  // one full.
  Bounds most;
  Bounds unseen;
  for (const DefaultBound& bound : default_bounds(written, written)) {
    most[bound.name] = most_of(bound.name, bound.value);
    if (!bound.is_visible || bound.name == name) unseen[bound.name] = most[bound.name];
  }
  return (unseen != most && is_within_limits(written, most) && fills_with(most)) || fills_with(unseen);
}

}  // namespace ringcheck

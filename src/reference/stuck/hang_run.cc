// A long run of random literal steps ends in the hang. Its second half is taken to be the hang, and the
// continuation lasts until the last step of a sort that the second half lacks. A run that is too short can
// make the words less apt, but the state is stuck all the same.
#include "reference/stuck/hang_run.h"

#include <algorithm>
#include <map>
#include <random>

#include "reference/fabric/sample_steps.h"
#include "reference/stuck/fault_free.h"
#include "reference/stuck/hang_message.h"
#include "reference/stuck/state_set.h"

namespace ringcheck {
namespace {

constexpr uint64_t kLeastHalfSteps = 10'000;
constexpr uint64_t kMostHalfSteps = 10'000'000;
constexpr size_t kMostStepsShown = 5'000;

// Takes the fabric's own steps until the state is quiet.
void calm(const Fabric& fabric, State& state, std::mt19937_64& random, std::vector<Step>& taken) {
  while (!fabric.quiet(state)) {
    fabric.apply(state, taken.emplace_back(sample_steps(fabric, state, random).back()));
  }
}

}  // namespace

std::optional<Hang> run_into_hang(const Fabric& fabric, const State& start, uint32_t goal,
                                  uint64_t distance) {
  const uint64_t actors = start.threads.size() + start.ends.size();
  const uint64_t half = std::min(kLeastHalfSteps + 8 * actors * distance, kMostHalfSteps);
  std::mt19937_64 random(actors);
  std::map<std::tuple<StepKind, uint32_t, Pc>, uint64_t> last_taken;
  HangMessage message(fabric, goal);
  std::vector<Step> shown;
  std::vector<Step> steps;
  State state = start;
  for (uint64_t count = 1; count <= 2 * half; ++count) {
    steps = sample_steps(fabric, state, random);
    std::erase_if(steps, [&](Step step) { return is_never_a_way(fabric.program(), step); });
    if (steps.empty()) {
      break;
    }
    const Step step = steps[random() % steps.size()];
    last_taken[{step.kind, step.actor, step.kind == StepKind::kThread ? state.threads[step.actor].pc : 0}] =
        count;
    if (const Outcome outcome = fabric.apply(state, step);
        outcome.cut || is_progress(outcome, goal) || is_left(fabric, state, goal)) {
      return std::nullopt;
    }
    if (count <= kMostStepsShown) {
      shown.push_back(step);
    } else if (count > half) {
      message.add(state);
    }
  }
  calm(fabric, state, random, steps);
  message.add(state);
  Hang hang{.violation = message.violation(state)};

  uint64_t lead_in = 0;
  for (const auto& [sort, count] : last_taken) {
    lead_in = std::max(lead_in, count <= half ? count : 0);
  }
  shown.resize(std::min<uint64_t>(lead_in, shown.size()));
  hang.continuation = without_cycles(fabric, start, shown);
  state = start;
  for (const Step step : hang.continuation) {
    fabric.apply(state, step);
  }
  calm(fabric, state, random, hang.continuation);
  return hang;
}

std::vector<Step> without_cycles(const Fabric& fabric, State start, const std::vector<Step>& steps) {
  StateSet seen;
  std::string bytes;
  std::vector<uint32_t> before;   // The state before each step.
  std::vector<size_t> last_exit;  // For each state, the last step that leaves it.
  for (size_t index = 0; index < steps.size(); ++index) {
    encode(start, bytes);
    before.push_back(seen.insert(bytes).index);
    last_exit.resize(seen.size());
    last_exit[before.back()] = index;
    fabric.apply(start, steps[index]);
  }
  std::vector<Step> kept;
  for (size_t index = 0; index < steps.size(); ++index) {
    index = last_exit[before[index]];
    kept.push_back(steps[index]);
  }
  return kept;
}

}  // namespace ringcheck

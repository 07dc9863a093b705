#include "reference/fabric/sample_steps.h"

#include <algorithm>

#include "language/limits.h"
#include "reference/fabric/rules.h"

namespace ringcheck {
namespace {

constexpr uint64_t kMostValuesListed = 1'000;

// The last value of `which`, if the thread rests at a wide `any`.
std::optional<uint32_t> wide_choice_of(const Fabric& fabric, const State& state, uint32_t thread) {
  if (fabric.instruction(state, thread).code != Code::kAny || !fabric.enabled(state, {.actor = thread}))
    return {};
  const uint64_t last = std::min<uint64_t>(rules::last_choice(fabric, state, thread), limits::kAnyValues - 1);
  return last < kMostValuesListed ? std::nullopt : std::optional<uint32_t>(last);
}

}  // namespace

bool has_wide_choice(const Fabric& fabric, const State& state) {
  for (uint32_t thread = 0; thread < state.threads.size(); ++thread) {
    if (wide_choice_of(fabric, state, thread)) return true;
  }
  return false;
}

std::vector<Step> sample_steps(const Fabric& fabric, const State& state, std::mt19937_64& random,
                               uint32_t unplaced) {
  std::vector<Step> steps;
  if (unplaced == kNone && !has_wide_choice(fabric, state)) {
    fabric.list_all(state, steps);
    return steps;
  }
  for (const StepKind kind : kSteps) {
    for (uint32_t actor = 0; actor < fabric.actors(kind); ++actor) {
      if (const auto last = kind == StepKind::kThread ? wide_choice_of(fabric, state, actor) : std::nullopt) {
        for (const uint32_t which : {0U, *last, static_cast<uint32_t>(random() % *last)})
          steps.push_back({kind, actor, which});
      } else if (kind != StepKind::kPlace || actor / 2 != unplaced) {
        fabric.list(state, kind, actor, steps);
      }
    }
  }
  return steps;
}

}  // namespace ringcheck

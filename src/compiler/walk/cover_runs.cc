#include "compiler/walk/cover_runs.h"

#include <algorithm>

#include "compiler/walk/walker.h"

namespace ringcheck::walking {

// Most covers ask for an extreme, such as a full ring, which strict priorities soon reach.
void reach_covers(const compiler::NativeModel& model, std::span<uint8_t> coverage) {
  constexpr int kMostRuns = 256;
  constexpr int kMostStepsOfARun = 1 << 14;
  constexpr uint64_t kMostIdleSteps = 16;
  // A wide state has dearer steps, and needs more of them to come to an extreme.
  const uint64_t most_work =
      4 * compiler::Stepper::kSliceWork * std::clamp<size_t>(model.state_words(), 8, 512);
  const std::vector<Property>& covers = model.program.covers;
  if (covers.empty()) return;
  Walker walker(model);
  const std::span<const uint8_t> reached = walker.stepper().coverage();
  const auto goes_on = [&] {
    return walker.stepper().work() < most_work &&
           std::ranges::any_of(covers, [&](const Property& cover) { return reached[cover.point] == 0; });
  };
  const Position start = walker.position_at(model.initial_state());
  for (int seed = 0; seed < kMostRuns && !start.violation() && goes_on(); ++seed) {
    Walk walk = walker.start(start, seed);
    const uint64_t patience = uint64_t{16} << seed % 4 * 3;
    for (int steps = 0; steps < kMostStepsOfARun && walk.idle < kMostIdleSteps && goes_on(); ++steps) {
      const Move move = walker.step(walk, walk.dice.one_in(patience));
      if (move.step == 0 || move.violation) break;
      if (walk.dice.one_in(patience)) walk.schedule.change(walk.dice);
    }
  }
  for (const Property& cover : covers) coverage[cover.point] |= reached[cover.point];
}

}  // namespace ringcheck::walking

#include "induction/guess/habits.h"

namespace ringcheck::induction {
namespace {

constexpr int64_t kRareCount = 2;

struct Span {
  int64_t low = INT64_MAX;
  int64_t high = INT64_MIN;

  void add(int64_t value) {
    // Values that are out of all proportion are alike.
    value = std::clamp<int64_t>(value, INT32_MIN, INT32_MAX);
    low = std::min(low, value);
    high = std::max(high, value);
  }
  bool varies() const { return low < high; }
};

struct OperandHabit {
  Span values;
  Span steps;
  Span firsts;  // Of the site's first entry.
};

void note(const Records& records, uint32_t field, OperandHabit& habit) {
  const auto value = [&](size_t record) {
    return std::clamp<int64_t>(records[record][field], INT32_MIN, INT32_MAX);
  };
  const size_t size = records.size();
  if (size > 0) habit.values.add(value(size - 1));
  if (size > 0 && records[0][0] == 0) habit.firsts.add(value(0));
  if (size > 1) habit.steps.add(value(size - 1) - value(size - 2));
}

Tracking tracking_for(const OperandHabit& habit, int64_t scale) {
  if (!habit.values.varies() || habit.steps.low > habit.steps.high) return {};
  if (habit.steps.low < 0)
    return habit.values.low >= 0 && habit.values.high <= scale ? Tracking{Tracking::kTotal, habit.values.high}
                                                               : Tracking{};
  if (habit.steps.varies())
    return {Tracking::kHighest, habit.steps.low > 0 && habit.firsts.low > 0 ? 1 : 0,
            habit.firsts.high > 2 * scale};
  return habit.firsts.varies() && habit.steps.low > 0 ? Tracking{Tracking::kBase, habit.steps.low}
                                                      : Tracking{};
}

}  // namespace

Habits habits_of(const System& system, const RunPlan& plan, uint64_t moves, Effort& effort) {
  const Hints& hints = system.hints;
  std::vector<OperandHabit> operands(hints.operands.size());
  Habits habits{.is_rare = std::vector<bool>(hints.counts.size(), true)};
  RandomRuns runs(system, plan, effort, [&](const Control&, Runner& runner, walking::Dice&) {
    for (size_t index = 0; index < operands.size(); ++index) {
      note(runner.records(hints.operands[index].view), hints.operands[index].field, operands[index]);
    }
    for (size_t index = 0; index < hints.counts.size(); ++index) {
      if (runner.value(hints.counts[index].made) > kRareCount) habits.is_rare[index] = false;
    }
    return false;
  });
  runs.run(moves);
  std::vector<uint8_t> has_base(hints.counts.size());
  for (size_t index = 0; index < operands.size(); ++index) {
    const uint32_t count = hints.operands[index].count;
    Tracking tracking = habits.is_rare[count] ? Tracking{} : tracking_for(operands[index], plan.scale);
    if (tracking.kind == Tracking::kBase && std::exchange(has_base[count], 1) != 0) tracking = {};
    tracking.has_start = tracking.has_start && std::exchange(has_base[count], 1) == 0;
    habits.trackings.push_back(tracking);
  }
  return habits;
}

}  // namespace ringcheck::induction

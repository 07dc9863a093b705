#include "starved/cycle_comparison.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "language/frontend.h"
#include "random/dice.h"
#include "reference/checker/cycle_search.h"
#include "reference/starved/fairness.h"
#include "reference/starved/held_time.h"
#include "reference/stuck/state_set.h"
#include "reference/trace/narration.h"

namespace ringcheck {
namespace {

constexpr uint32_t kMostPlainStates = 4000;
constexpr int kSchedules = 3;
constexpr int kMostRounds = 200;

struct PlainStep {
  uint32_t from = 0;
  uint32_t to = 0;
  Conduct conduct;
};

// Nothing, if the step ends the run.
std::optional<Conduct> take(const Fabric& fabric, const Fairness& fairness, State& state, Step step) {
  const State before = state;
  std::vector<Step> enabled;
  fabric.list_all(before, enabled);
  const Outcome outcome = fabric.apply(state, step);
  if (!outcome.ok()) return {};
  return fairness.conduct({before, enabled, step, outcome, state}, fairness.duties(before, enabled));
}

std::optional<std::vector<PlainStep>> all_steps(const Fabric& fabric, const Fairness& fairness, State state) {
  StateSet states;
  std::string bytes;
  const auto number_of = [&](const State& each) {
    encode(each, bytes);
    return states.insert(bytes).index;
  };
  std::vector<PlainStep> steps;
  for (uint32_t from = number_of(state); from < states.size(); ++from) {
    if (states.size() > kMostPlainStates) return {};
    decode(states[from], state);
    std::vector<Step> enabled;
    fabric.list_all(state, enabled);
    for (const Step step : enabled) {
      State next = state;
      if (auto conduct = take(fabric, fairness, next, step))
        steps.push_back({from, number_of(next), *std::move(conduct)});
    }
  }
  return steps;
}

// Drops the steps that `need` something, but lead to no step that `gives` it.
void drop_hopeless(std::vector<PlainStep>& steps, const auto& needs, const auto& gives) {
  std::vector<bool> hopeful(kMostPlainStates + 1);
  for (bool grows = true; std::exchange(grows, false);) {
    for (const PlainStep& step : std::views::reverse(steps)) {
      if (!hopeful[step.from] && (hopeful[step.to] || gives(step.conduct))) hopeful[step.from] = grows = true;
    }
  }
  std::erase_if(steps, [&](const PlainStep& step) { return needs(step.conduct) && !hopeful[step.to]; });
}

bool starves(std::vector<PlainStep> steps, uint32_t goal) {
  std::erase_if(steps, [&](const PlainStep& step) { return !is_among(goal, step.conduct.lacks); });
  std::set<Duty> duties;
  for (const PlainStep& step : steps) {
    duties.insert(step.conduct.neglects.begin(), step.conduct.neglects.end());
    duties.insert(step.conduct.owes.begin(), step.conduct.owes.end());
  }
  const auto always = [](const Conduct&) { return true; };
  for (size_t before = 0; std::exchange(before, steps.size()) != steps.size();) {
    drop_hopeless(steps, always, always);
    for (const Duty duty : duties) {
      const auto is_in = [&](const Duties& some) { return std::ranges::count(some, duty) != 0; };
      const bool is_debt = duty.kind > Duty::kQueue;
      drop_hopeless(
          steps, [&](const Conduct& step) { return is_in(is_debt ? step.owes : step.neglects); },
          [&](const Conduct& step) { return is_debt ? is_in(step.pays) : !is_in(step.neglects); });
    }
  }
  return !steps.empty();
}

// Each round gives each kind of step of each actor a turn or two, in a fixed order. A turn takes the oldest
// work, the newest value, or the next arm.
class RoundRobin {
 public:
  RoundRobin(const Fabric& fabric, const Fairness& fairness, State start, generator::Dice& dice)
      : fabric_(fabric), fairness_(fairness), state_(std::move(start)) {
    for (const StepKind kind : kSteps) {
      for (uint32_t actor = 0; kind != StepKind::kDiscard && actor < fabric.actors(kind); ++actor) {
        for (int turns = is_fault(kind) ? int{dice.chance(20)}
                                        : dice.between(1, kind == StepKind::kThread ? 4 : 2);
             turns > 0; --turns)
          turns_.insert(turns_.begin() + dice.between(0, static_cast<int>(turns_.size())), {kind, actor});
      }
    }
  }

  // What its cycle is said to neglect, if it comes to one.
  std::optional<Duty> unmet() {
    std::set<std::pair<std::string, Arms>> seen;
    for (std::string bytes; encode(state_, bytes), seen.emplace(bytes, arms_).second;) {
      if (seen.size() > kMostRounds || !go_round()) return {};
    }
    account_ = {};
    const std::pair start(state_, arms_);
    while (go_round() && std::pair(state_, arms_) != start) {
    }
    return account_.unmet();
  }

 private:
  using Arms = std::map<std::pair<uint32_t, Pc>, uint32_t>;

  bool go_round() {
    return std::ranges::all_of(turns_, [&](Step turn) { return take_turn(turn); });
  }

  bool take_turn(Step turn) {
    const Code code =
        turn.kind == StepKind::kThread ? fabric_.instruction(state_, turn.actor).code : Code::kJump;
    const auto of_fabric = [&](Step other) { return other.kind == StepKind::kThread || take_turn(other); };
    while (code == Code::kQuiet && !fabric_.quiet(state_)) {
      if (!std::ranges::all_of(turns_, of_fabric)) return false;
    }
    std::vector<Step> steps;
    fabric_.list(state_, turn.kind, turn.actor, steps);
    if (steps.empty()) return true;
    uint32_t choice = 0;
    if (code == Code::kChoose) {
      uint32_t& arm = arms_[{turn.actor, state_.threads[turn.actor].pc}];
      choice = arm = (arm + 1) % steps.size();
    }
    const std::optional<Conduct> conduct = take(fabric_, fairness_, state_, steps[choice]);
    if (!conduct) return false;
    account_.add(*conduct);
    for (EndId end = 0; end < state_.ends.size(); ++end) {  // So no atomic holds up another.
      const std::vector<Pending>& queue = state_.ends[end].placement;
      if (!queue.empty() && queue[0].kind == Pending::kUpdate) return take_turn({StepKind::kPlace, end});
    }
    return true;
  }

  const Fabric& fabric_;
  const Fairness& fairness_;
  State state_;
  std::vector<Step> turns_;
  Arms arms_;
  FairnessAccount account_;
};

}  // namespace

CycleComparison compare_cycles(uint64_t seed) {
  const Program program = build_program(fair_variant(seed));
  const Fabric fabric(program);
  const Fairness fairness(fabric);
  State start;
  if (!fabric.start(start).ok()) return {};
  generator::Dice dice(seed);
  for (int schedule = 0; schedule < kSchedules; ++schedule) {
    if (const std::optional<Duty> duty = RoundRobin(fabric, fairness, start, dice).unmet())
      return {{}, fmt::format("in a fair schedule, {}", fairness.complaint(*duty))};
  }
  const auto steps = all_steps(fabric, fairness, start);
  if (!steps) return {};
  bool expected = false;
  for (const uint32_t goal : fair_goals(program)) expected |= starves(*steps, goal);
  try {
    const CycleOutcome found = search_cycles(program, {}, kMostPlainStates);
    if (found.trace) narrate(program, read_trace(write_trace(*found.trace)));
    if (expected ? found.trace.has_value() : !found.trace && found.saw_all) return {expected, ""};
    return {expected, expected ? "the search misses a cycle" : "only the oracle finds it safe"};
  } catch (const std::exception& error) {
    return {expected, error.what()};
  }
}

}  // namespace ringcheck

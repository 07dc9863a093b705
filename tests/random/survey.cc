#include "random/survey.h"

#include <algorithm>
#include <deque>
#include <unordered_map>

#include "language/evaluate.h"
#include "reference/fabric/fabric.h"

namespace ringcheck::generator {
namespace {

class MemoryView : public Environment {
 public:
  explicit MemoryView(const State& state) : state_(state) {}
  int64_t variable(uint32_t /*variable*/, uint32_t /*element*/) const override { return 0; }
  int64_t word(uint32_t address) const override { return state_.memory[address]; }

 private:
  const State& state_;
};

Observation observation_of(const Program& program, const State& state) {
  Observation values;
  for (const Property& cover : program.covers) {
    values.push_back(evaluate(program, cover.holds, MemoryView(state)).value);
  }
  return values;
}

bool all_lead_to(std::vector<uint32_t> goals, const std::vector<std::vector<uint32_t>>& predecessors) {
  std::vector<bool> leads(predecessors.size());
  while (!goals.empty()) {
    const uint32_t state = goals.back();
    goals.pop_back();
    if (!leads[state]) {
      leads[state] = true;
      goals.insert(goals.end(), predecessors[state].begin(), predecessors[state].end());
    }
  }
  return std::ranges::count(leads, false) == 0;
}

}  // namespace

Survey survey(const Program& program, bool at_rest, size_t max_states) {
  const Fabric fabric(program);
  Survey result;
  std::unordered_map<std::string, uint32_t> ids;
  std::vector<const std::string*> order;
  std::vector<double> mass;
  std::vector<std::vector<uint32_t>> predecessors;
  std::vector<uint32_t> finished;
  std::string bytes;
  const auto id_of = [&](const State& state) {
    encode(state, bytes);
    const auto [found, added] = ids.try_emplace(bytes, order.size());
    if (added) {
      order.push_back(&found->first);
      mass.push_back(0);
      predecessors.emplace_back();
    }
    return found->second;
  };

  State state;
  State next;
  std::vector<Step> steps;
  if (const Outcome outcome = fabric.start(state); outcome.kind == Outcome::kViolation) {
    return {.violation = outcome.violation.kind};
  }
  id_of(state);
  mass[0] = 1;
  for (uint32_t id = 0; id < order.size(); ++id) {
    result.states = order.size();
    if (result.states > max_states) {
      return {.states = result.states, .too_large = true};
    }
    decode(*order[id], state);
    if (fabric.done(state)) {
      finished.push_back(id);
    }
    if (!at_rest || (fabric.done(state) && fabric.quiet(state))) {
      double& likelihood = result.likelihood[observation_of(program, state)];
      likelihood = std::max(likelihood, mass[id]);
    }
    steps.clear();
    fabric.list_all(state, steps);
    for (const Step step : steps) {
      next = state;
      const Outcome outcome = fabric.apply(next, step);
      if (outcome.kind == Outcome::kViolation) {
        return {.states = result.states, .violation = outcome.violation.kind};
      }
      if (outcome.kind == Outcome::kAborted) {
        finished.push_back(id);
        continue;
      }
      const uint32_t successor = id_of(next);
      predecessors[successor].push_back(id);
      mass[successor] += successor > id ? mass[id] / static_cast<double>(steps.size()) : 0;
    }
  }
  result.may_hang = !all_lead_to(std::move(finished), predecessors);
  return result;
}

}  // namespace ringcheck::generator

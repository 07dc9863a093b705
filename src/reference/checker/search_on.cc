// The steps are literal, because merged ones start only from states that merged steps reach, and the old
// execution can stop anywhere. Those spread so fast that a breadth-first search sees only what is near, so
// seeded random runs follow it.
#include "reference/checker/search_on.h"

#include <fmt/format.h>

#include <random>

#include "reference/checker/checker.h"
#include "reference/checker/literal_runs.h"
#include "reference/merged/merged.h"

namespace ringcheck {
namespace {

constexpr uint32_t kRunsOnward = 300;
constexpr uint32_t kStepsOfRunOnward = 2'000;

// The literal steps, from the end of a run.
class Onward final : public Semantics {
 public:
  Onward(const Program& program, const std::vector<Step>& run)
      : literal_(literal_semantics(program)), run_(run) {
    fabric().start(state_);
    for (const Step step : run) {
      fabric().apply(state_, step);
    }
  }

  const State& state() const { return state_; }

  const Fabric& fabric() const override { return literal_->fabric(); }
  void start(Observer* /*observer*/, const TransitionVisitor& visit) const override {
    visit({0, run_, Outcome(), state_});
  }
  void expand(const State& state, Observer* observer, const TransitionVisitor& visit) const override {
    literal_->expand(state, observer, visit);
  }
  bool quiet(const State& state) const override { return literal_->quiet(state); }

 private:
  std::unique_ptr<Semantics> literal_;
  const std::vector<Step>& run_;
  State state_;
};

std::optional<Trace> run_at_random(const Onward& onward, const std::vector<Step>& start) {
  const Program& program = onward.fabric().program();
  const std::unique_ptr<Semantics> merged = merged_semantics(program);
  ProgressSearch progress(*merged);
  for (uint32_t seed = 0; seed < kRunsOnward; ++seed) {
    std::vector<Step> run = start;
    std::mt19937_64 random(seed);
    const auto choose = [&](const State& state) -> std::optional<Step> {
      const std::vector<Step> steps = sample_steps(onward.fabric(), state, random);
      if (steps.empty() || run.size() - start.size() == kStepsOfRunOnward) return {};
      return steps[random() % steps.size()];
    };
    if (const auto kind = run_literally(onward.fabric(), onward.state(), choose, progress, run)) {
      return make_trace(program, run, *kind);
    }
  }
  return std::nullopt;
}

}  // namespace

void search_on(const Program& other, Transplant& tried, uint64_t max_states) {
  if (tried.result == Transplant::kViolates) return;
  const Onward onward(other, tried.run);
  const ReferenceResult found = check_reference(onward, {.max_states = max_states});
  if (found.verdict == ReferenceResult::kSafe) return;
  tried.trace = found.traces.empty()
                    ? run_at_random(onward, tried.run)
                    : make_trace(other, found.traces[0].steps(), found.traces[0].violation.kind);
  if (!tried.trace) return;
  const Violation& violation = tried.trace->violation;
  tried.result = Transplant::kViolates;
  tried.where = violation.where;
  tried.explanation += fmt::format(" But a search on from there finds a violation ({}): {}.",
                                   name_of(violation.kind), violation.message);
}

}  // namespace ringcheck

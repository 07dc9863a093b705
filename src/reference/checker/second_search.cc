#include "reference/checker/second_search.h"

#include <algorithm>
#include <map>

#include "reference/checker/checker.h"
#include "reference/checker/literal_runs.h"
#include "reference/merged/merged.h"
#include "reference/trace/numbering.h"

namespace ringcheck {
namespace {

// A unit of work is a byte of a state that a step copies. So the breadth-first work also bounds the memory.
constexpr uint64_t kBreadthFirstWork = 12'000'000;
constexpr uint64_t kMergedWork = 4'000'000;
constexpr uint64_t kRandomRunsWork = 30'000'000;
constexpr uint64_t kWorkOfStep = 200;
constexpr uint64_t kWorkOfStatement = 10;
constexpr uint64_t kWorkOfTerm = 1;
constexpr uint64_t kMostStepsOfRun = 20'000;
constexpr uint64_t kMostIdleSteps = 1'000;
constexpr uint64_t kStepsBetweenWeighings = 16;  // Encoding a state takes about as long as a step does.

// The reference checker takes this for a limit, and keeps what it has found.
class WorkSpent : public InputError {
 public:
  WorkSpent() : InputError("its work is spent") {}
};

// Steps that count their work. They throw WorkSpent rather than pass the budget.
class MeteredSteps final : public Semantics {
 public:
  MeteredSteps(const Program& program, std::unique_ptr<Semantics> steps, uint64_t budget)
      : steps_(std::move(steps)),
        work_of_state_(program.invariants.empty() ? 0 : kWorkOfTerm * program.exprs.size()),
        meter_(budget) {}

  const Fabric& fabric() const override { return steps_->fabric(); }
  void start(Observer* /*observer*/, const TransitionVisitor& visit) const override {
    steps_->start(&meter_, visit);
  }
  void key(const State& state, std::string& bytes) const override { steps_->key(state, bytes); }
  bool quiet(const State& state) const override { return steps_->quiet(state); }

  void expand(const State& state, Observer* /*observer*/, const TransitionVisitor& visit) const override {
    if (has_wide_choice(fabric(), state)) throw WorkSpent();
    const uint64_t work = work_of_step(state);
    steps_->expand(state, &meter_, [&](const Transition& transition) {
      charge(work);
      visit(transition);
    });
  }

  uint64_t work_of_step(const State& state) const {
    encode(state, bytes_);
    return kWorkOfStep + work_of_state_ + bytes_.size();
  }
  void charge(uint64_t work) const { meter_.charge(work); }
  bool is_spent() const { return meter_.work > meter_.budget; }
  Observer& meter() const { return meter_; }

 private:
  struct Meter final : Observer {
    explicit Meter(uint64_t most) : budget(most) {}
    void reached(uint32_t /*point*/) override { charge(kWorkOfStatement); }
    void charge(uint64_t more) {
      work += more;
      if (work > budget) throw WorkSpent();
    }

    uint64_t budget;
    uint64_t work = 0;
  };

  std::unique_ptr<Semantics> steps_;
  uint64_t work_of_state_;
  mutable Meter meter_;
  mutable std::string bytes_;
};

// Equal chances would spend the faults at once, and leave no write unplaced for long. So in each run, each
// kind of step of each actor has a weight of its own.
class WeightedChooser {
 public:
  WeightedChooser(const MeteredSteps& steps, uint64_t seed) : steps_(steps), random_(seed) {}

  std::optional<Step> choose(const State& state) {
    const bool is_done = steps_.fabric().done(state);
    if (++taken_ > kMostStepsOfRun || (is_done && ++idle_ > kMostIdleSteps)) return {};
    if (taken_ % kStepsBetweenWeighings == 1) work_of_step_ = steps_.work_of_step(state);
    steps_.charge(work_of_step_);
    std::optional<Step> chosen;
    uint64_t total = 0;
    for (const Step step : sample_steps(steps_.fabric(), state, random_)) {
      total += weight_of(step);
      if (random_() % total < weight_of(step)) chosen = step;
    }
    return chosen;
  }

 private:
  uint64_t weight_of(Step step) {
    const auto [known, is_new] = weights_.try_emplace({step.kind, step.actor});
    if (is_new) known->second = is_fault(step.kind) ? 1 << (random_() % 8) : 8 << (3 * (random_() % 3));
    return known->second;
  }

  const MeteredSteps& steps_;
  std::mt19937_64 random_;
  std::map<std::pair<StepKind, uint32_t>, uint64_t> weights_;
  uint64_t taken_ = 0;
  uint64_t idle_ = 0;
  uint64_t work_of_step_ = 0;
};

std::optional<Trace> trace_of_random_runs(const Program& program, uint64_t work) {
  const MeteredSteps steps(program, literal_semantics(program), work);
  ProgressSearch progress(steps);
  State start;
  steps.fabric().start(start);
  for (uint64_t seed = 0; !steps.is_spent(); ++seed) {
    WeightedChooser chooser(steps, seed);
    std::vector<Step> run;
    std::optional<ViolationKind> kind;
    try {
      kind = run_literally(
          steps.fabric(), start, [&](const State& state) { return chooser.choose(state); }, progress, run,
          &steps.meter());
    } catch (const InputError&) {
      continue;  // The work is spent, or a step has passed a limit of the language.
    }
    if (!kind) continue;
    if (Trace trace = make_trace(program, run, *kind); why_misnumbered(program, trace).empty()) return trace;
  }
  return {};
}

ReferenceResult first_levels(const Program& program, std::unique_ptr<Semantics> steps, uint64_t work) try {
  return check_reference(MeteredSteps(program, std::move(steps), work), {.numbered = true});
} catch (const WorkSpent&) {
  return {.verdict = ReferenceResult::kIncomplete};  // Even the way to the first state is too long.
}

}  // namespace

std::optional<Trace> search_literally(const Program& program, uint32_t shares) {
  ReferenceResult found = first_levels(program, literal_semantics(program), kBreadthFirstWork / shares);
  if (found.traces.empty() && (found.verdict == ReferenceResult::kSafe || found.states == 0)) return {};
  if (found.traces.empty())
    found = first_levels(program, merged_semantics(program, kSmallSteps.without(Reduction::kDeadValues)),
                         kMergedWork / shares);
  return found.traces.empty() ? trace_of_random_runs(program, kRandomRunsWork / shares) : found.traces[0];
}

}  // namespace ringcheck

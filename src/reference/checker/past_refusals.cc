#include "reference/checker/past_refusals.h"

#include <algorithm>

#include "base/error.h"
#include "reference/checker/forgiving.h"
#include "reference/checker/refusals.h"
#include "reference/starved/cycle_graph.h"
#include "reference/stuck/state_set.h"

namespace ringcheck {
namespace {

constexpr uint64_t kMostStatesPastRefusals = 500'000;

// It collects the states that have a late refusal, so it is for one thread.
class OverlookingSteps final : public Semantics {
 public:
  OverlookingSteps(const Forgiving& forgiving, StateSet& refusing)
      : forgiving_(forgiving), refusing_(refusing) {}

  const Fabric& fabric() const override { return literal_->fabric(); }
  void start(Observer* observer, const TransitionVisitor& visit) const override {
    literal_->start(observer, visit);
  }
  bool quiet(const State& state) const override { return literal_->quiet(state); }

  void expand(const State& state, Observer* observer, const TransitionVisitor& visit) const override {
    literal_->expand(state, observer, [&](const Transition& step) {
      if (!forgiving_.is_late_refusal(state, step.steps[0])) return visit(step);
      std::string bytes;
      encode(state, bytes);
      refusing_.insert(bytes);
      visit({step.id, step.steps, step.outcome, forgiving_.overlook(state, step.steps[0])});
    });
  }

 private:
  const Forgiving& forgiving_;
  StateSet& refusing_;
  const std::unique_ptr<Semantics> literal_ = literal_semantics(forgiving_.fabric().program());
};

// All that can follow the states that have a late refusal.
class RefusalFates {
 public:
  RefusalFates(const Forgiving& forgiving, StateSet refusing)
      : forgiving_(forgiving), states_(std::move(refusing)) {}

  bool all_give_up(uint64_t max_states) {
    try {
      while (graph_.closed_states() < states_.size()) {
        if (states_.size() > max_states || !expand_next()) return false;
      }
    } catch (const InputError&) {
      return false;  // A step has passed a limit of the language.
    }
    return !graph_.find_cycle_without(kGivingUp);
  }

  // A bound that held a step back here may hide a run that goes on, and so may a rule that the model lacks.
  // The job then answers these points as it does those of real runs.
  void add_limits_to(std::vector<bool>& reached) const {
    const Points& points = fabric_.program().points;
    const uint32_t end = points.full(fabric_.program().queue_pairs.size(), Points::kSendQueue);
    for (uint32_t point = Points::kStoresFull; point < end; ++point) {
      if (coverage_.flags[point]) reached[point] = true;
    }
    if (const Points::Statement* held = points.first_held_load(coverage_.flags)) reached[held->point] = true;
  }

 private:
  static constexpr uint32_t kGivingUp = 0;  // The goal that every step of the graph lacks.

  // False if a run can stop in the state, or end other than at an excused `abort`.
  bool expand_next() {
    State state;
    decode(states_[graph_.closed_states()], state);
    fabric_.observe(state, coverage_);
    std::vector<Step> steps;
    fabric_.list_all(state, steps);
    std::vector<Step> others = steps;
    std::erase_if(others, [&](Step step) { return forgiving_.is_late_refusal(state, step); });
    const Duties due = fairness_.duties(state, others);
    State next;
    for (const Step step : steps) {
      if (forgiving_.is_late_refusal(state, step)) {
        add(forgiving_.overlook(state, step), {.neglects = due});
        add(forgiving_.forgive(state, step), {.neglects = due});
      } else if (const Outcome outcome = forgiving_.apply(state, step, next, &coverage_); outcome.ok()) {
        add(next, fairness_.conduct({state, others, step, outcome, next}, due));
      } else if (outcome.kind != Outcome::kAborted || !forgiving_.is_abort(state, step)) {
        return false;
      }
    }
    graph_.close_state();
    return !due.empty();
  }

  void add(const State& next, Conduct conduct) {
    encode(next, bytes_);
    conduct.lacks = {kGivingUp};
    graph_.add_step(0, states_.insert(bytes_).index, std::move(conduct));
  }

  const Forgiving& forgiving_;
  const Fabric& fabric_ = forgiving_.fabric();
  const Fairness fairness_{fabric_, Fairness::Clocks::kIgnored};
  Coverage coverage_{fabric_.program()};
  StateSet states_;
  CycleGraph graph_;
  std::string bytes_;
};

}  // namespace

ReferenceResult search_past_refusals(const Program& program, uint64_t max_states) {
  max_states = std::min(max_states, kMostStatesPastRefusals);
  const Forgiving forgiving(program);
  StateSet refusing;
  ReferenceResult found{.verdict = ReferenceResult::kIncomplete};
  try {
    found =
        check_reference(OverlookingSteps(forgiving, refusing), {.max_states = max_states, .numbered = true});
  } catch (const ReplayError&) {
    // A replay blames late refusals, so it takes an `abort` behind one for a way out of a hang.
    found.coverage.resize(program.points.count);
  }
  if (found.verdict == ReferenceResult::kViolation) return found;
  RefusalFates fates(forgiving, std::move(refusing));
  if (found.verdict == ReferenceResult::kSafe && fates.all_give_up(max_states)) {
    fates.add_limits_to(found.coverage);
    return found;
  }
  found.verdict = ReferenceResult::kIncomplete;
  found.cause = Cause::kMaybeExcused;
  found.reason.clear();
  return found;
}

void settle_doubtful_abort(const Program& program, uint64_t max_states, ReferenceResult& found) {
  const auto trace = std::ranges::find_if(
      found.traces, [](const Trace& each) { return each.violation.kind == ViolationKind::kAbort; });
  std::string doubt = trace == found.traces.end() ? "" : why_abort_is_in_doubt(program, *trace);
  if (doubt.empty()) return;
  found.traces.erase(trace);
  found.cause = Cause::kMaybeExcused;
  if (found.traces.empty()) found = search_past_refusals(program, max_states);
  if (found.cause == Cause::kMaybeExcused) found.reason = std::move(doubt);
}

}  // namespace ringcheck

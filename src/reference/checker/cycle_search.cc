// Each literal step is searched, and is followed by the eager ones where merge/fair_cycles.cc allows that.
// Those count for fairness one by one, so a cycle that is fair here is a fair cycle of literal steps.
//
// Dead words are blanked. A state and its blanked form allow the same steps for ever after, with the same
// outcomes, and so have the same duties. No dead word has old values, so they have the same debts too. A
// cycle of blanked states thus stands for a fair run of real ones, which repeats once the dead values do.
#include "reference/checker/cycle_search.h"

#include <algorithm>

#include "reference/checker/numbered_states.h"
#include "reference/merged/forget.h"
#include "reference/merged/merged.h"
#include "reference/merged/step_builder.h"
#include "reference/starved/cycle_graph.h"
#include "reference/starved/held_time.h"
#include "reference/stuck/state_set.h"

namespace ringcheck {
namespace {

// It looks for a cycle each time that the states have doubled, so that a small one hides behind no large
// variant.
constexpr uint64_t kStatesAtFirstLook = 64;
constexpr uint64_t kMostCycleStates = uint64_t{1} << 31;
constexpr uint64_t kBytesPerStep = 32;
constexpr uint64_t kBytesPerConduct = 512;

class CycleSearch {
 public:
  CycleSearch(const Program& program, Reductions reductions, std::optional<int32_t> precision,
              const StateSet* within = nullptr)
      : program_(program),
        merges_(!reductions.is_off(Reduction::kEagerSteps)),
        plan_(program, reductions),
        within_(within) {
    if (precision) numbered_.emplace(fabric_, *precision);
  }

  CycleOutcome run(uint64_t max_states, uint64_t max_bytes) {
    const bool starts = fabric_.start(state_, &coverage_).ok();
    next_ = state_;
    if (Conduct unused; starts && take_eager_steps(unused)) number_next(kNone);
    CycleOutcome outcome;
    const auto may_go_on = [&] {
      return graph_.closed_states() < states_.size() && states_.size() <= max_states &&
             counted_bytes_ + graph_.distinct_conducts() * kBytesPerConduct <= max_bytes;
    };
    for (uint64_t look_at = kStatesAtFirstLook; !outcome.trace && may_go_on(); look_at *= 2) {
      while (graph_.closed_states() < look_at && may_go_on()) expand_next();
      outcome.trace = look();
    }
    outcome.saw_all = graph_.closed_states() == states_.size();
    outcome.states = states_.size();
    outcome.reached = std::move(coverage_.flags);
    return outcome;
  }

 private:
  // Nothing, if `next_` is out of bounds, or no sequence numbers allow the steps that led to it.
  std::optional<uint32_t> number_next(uint32_t parent) {
    if (plan_.reductions.applies(Reduction::kDeadValues)) merged::forget_words(plan_, fabric_, next_);
    encode(next_, bytes_);
    if (within_ != nullptr && !within_->contains(bytes_)) return {};
    const std::optional<Numbering> numbering =
        numbered_ ? numbered_->after(parent, state_, taken_) : std::nullopt;
    if (numbered_ && !numbering) return {};
    if (numbering) numbering->put_key(bytes_);
    const auto [index, is_new] = states_.insert(bytes_);
    counted_bytes_ += kBytesPerStep + (is_new ? bytes_.size() : 0);
    if (is_new && numbered_ && numbering) numbered_->add(index, *numbering);
    return index;
  }

  std::vector<Step> eager_steps(const State& state, Observer* observer) const {
    if (!merges_) return {};
    merged::StepBuilder run{plan_, fabric_, observer, state};
    run.finish();
    return std::move(run.steps);
  }

  // From `next_`. False if one ends the run.
  bool take_eager_steps(Conduct& conduct) {
    std::vector<Step> enabled;
    for (const Step step : eager_steps(next_, &coverage_)) {
      before_ = next_;
      enabled.clear();
      fabric_.list_all(before_, enabled);
      const Outcome outcome = fabric_.apply(next_, taken_.emplace_back(step));
      if (!outcome.ok()) return false;
      conduct.add(
          fairness_.conduct({before_, enabled, step, outcome, next_}, fairness_.duties(before_, enabled)));
    }
    return true;
  }

  void expand_next() {
    decode(states_[graph_.closed_states()], state_);
    fabric_.observe(state_, coverage_);
    std::vector<Step> enabled;
    fabric_.list_all(state_, enabled);
    const Duties due = fairness_.duties(state_, enabled);
    for (uint32_t position = 0; position < enabled.size(); ++position) {
      next_ = state_;
      taken_.assign(1, enabled[position]);
      const Outcome outcome = fabric_.apply(next_, enabled[position], &coverage_);
      if (!outcome.ok()) continue;
      Conduct conduct = fairness_.conduct({state_, enabled, enabled[position], outcome, next_}, due);
      if (!take_eager_steps(conduct)) continue;
      if (const auto to = number_next(graph_.closed_states()))
        graph_.add_step(position, *to, std::move(conduct));
    }
    graph_.close_state();
  }

  std::optional<Trace> look() const {
    for (const uint32_t goal : fair_goals(program_)) {
      if (const auto lasso = graph_.find_cycle_without(goal)) return trace_of(*lasso);
    }
    return {};
  }

  // Goes round until the dead values repeat too.
  Trace trace_of(const CycleGraph::Lasso& lasso) const {
    State state;
    fabric_.start(state);
    std::vector<Step> steps;
    const auto finish = [&] {
      for (const Step step : eager_steps(state, nullptr)) fabric_.apply(state, steps.emplace_back(step));
    };
    const auto take = [&](uint32_t position) {
      std::vector<Step> enabled;
      fabric_.list_all(state, enabled);
      fabric_.apply(state, steps.emplace_back(enabled.at(position)));
      finish();
    };
    finish();
    std::ranges::for_each(lasso.prefix, take);
    StateSet seen;  // Each with its place in the cycle.
    std::vector<size_t> steps_before;
    std::string bytes;
    for (size_t place = 0;; place = (place + 1) % lasso.cycle.size()) {
      encode(state, bytes);
      put_number(static_cast<int64_t>(place), bytes);
      if (const auto [index, is_new] = seen.insert(bytes); !is_new) {
        const auto cycle = steps.begin() + steps_before[index];
        return make_trace(program_, {steps.begin(), cycle}, std::vector(cycle, steps.end()));
      }
      steps_before.push_back(steps.size());
      take(lasso.cycle[place]);
    }
  }

  const Program& program_;
  const bool merges_;
  const Plan plan_;
  const StateSet* const within_;
  const Fabric fabric_{program_};
  const Fairness fairness_{fabric_};
  Coverage coverage_{program_};
  StateSet states_;
  CycleGraph graph_;
  State state_;
  State next_;
  State before_;
  std::vector<Step> taken_;  // From `state_` to `next_`.
  std::optional<NumberedStates> numbered_;
  std::string bytes_;
  uint64_t counted_bytes_ = 0;
};

// The states of search_cycles_along().
class Corridor {
 public:
  Corridor(const Program& program, Reductions reductions) : merged_(merged_semantics(program, reductions)) {
    fabric_.start(state_);
    add();
    merged_->start(nullptr, [&](const Transition& start) { pass(start); });
  }

  void follow(std::span<const StepId> steps) {
    for (const StepId id : steps)
      merged_->follow(State(state_), id, [&](const Transition& step) { pass(step); });
  }

  // Until the dead values repeat too.
  void go_round(std::span<const StepId> cycle) {
    StateSet starts;
    for (encode(state_, bytes_); starts.insert(bytes_).is_new; encode(state_, bytes_)) follow(cycle);
  }

  StateSet states;

 private:
  void pass(const Transition& merged) {
    if (!merged.outcome.ok()) return;
    for (const Step step : merged.steps) {
      fabric_.apply(state_, step);
      add();
    }
  }

  void add() {
    encode(state_, bytes_);
    states.insert(bytes_);
    std::vector<Step> picks;
    for (uint32_t thread = 0; thread < state_.threads.size(); ++thread) {
      if (fabric_.instruction(state_, thread).code == Code::kChoose)
        fabric_.list(state_, StepKind::kThread, thread, picks);
    }
    for (const Step pick : picks) {
      State picked = state_;
      fabric_.apply(picked, pick);
      encode(picked, bytes_);
      states.insert(bytes_);
    }
  }

  const std::unique_ptr<Semantics> merged_;
  const Fabric& fabric_ = merged_->fabric();
  State state_;
  std::string bytes_;
};

}  // namespace

std::optional<Trace> search_cycles_along(const Program& program, Reductions reductions,
                                         std::span<const StepId> path, std::span<const StepId> cycle) {
  Corridor corridor(program, reductions);
  corridor.follow(path);
  corridor.go_round(cycle);
  const Reductions none = Reductions().without(Reduction::kEagerSteps).without(Reduction::kDeadValues);
  return CycleSearch(program, none, {}, &corridor.states).run(kMostCycleStates, UINT64_MAX).trace;
}

CycleOutcome search_cycles(const Program& program, Reductions reductions, uint64_t max_states,
                           uint64_t max_bytes) {
  const auto search = [&](std::optional<int32_t> precision) {
    return CycleSearch(program, keeping_fair_cycles(program, reductions), precision)
        .run(std::min(max_states, kMostCycleStates), max_bytes);
  };
  CycleOutcome found = search({});
  for (const int32_t precision : Numbering::kPrecisions) {
    if (!found.trace || why_misnumbered(program, *found.trace).empty()) break;
    found = search(precision);
  }
  return found;
}

}  // namespace ringcheck

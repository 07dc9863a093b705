#include "compiler/pull/spell_out.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/failed_check.h"
#include "compiler/expander/rest_judge.h"
#include "compiler/pull/outrun_values.h"
#include "compiler/pull/pulled_expander.h"
#include "compiler/pull/puller.h"

namespace ringcheck {
namespace compiler {
namespace {

class Speller {
 public:
  explicit Speller(const NativeModel& model)
      : model_(model),
        stepper_(model.table, model.state_words(), model.program.points.count),
        scout_(model.plan, model.layout, model.table),
        puller_(model.pulls, stepper_, true, &scout_),
        outrun_(model.pulls),
        state_(model.initial_state().begin(), model.initial_state().end()),
        running_(!model.initial_violation()) {
    stepper_.kernel = &model.kernel();
  }

  void spell(std::span<const StepId> path, ViolationKind kind, const SpeltSteps& take) {
    for (const StepId step : path) {
      running_ = running_ && (is_pulled(step) ? take_pulled(step - pulled_step_id(0)) : take_small(step));
      if (running_) {
        outrun_.blank(state_.data());
      }
      if (spelt_.empty()) spelt_.push_back(step);
      take(std::exchange(spelt_, {}), false);
    }
    if (running_) come_to_rest(kind);
    take(spelt_, true);
  }

 private:
  uint32_t requests_in(const std::vector<uint64_t>& state, EndId end) const {
    const Queue& requests = model_.layout.directions[end].requests;
    uint32_t count = 0;
    for (uint32_t entry = 0; entry < requests.read_size(state.data()); ++entry) {
      count += requests.read(state.data(), entry, Part::kLast);
    }
    return count;
  }

  // A pull names pieces and items in its own way, and moves packets and words that small steps forget.
  bool may_differ_in_a_pull(const Action& action) const {
    const bool moves_words = action.kind == ActionKind::kPlace || action.kind == ActionKind::kVanish;
    return model_.program.queue_pair_of(action.actor).has_pieces() || action.kind == ActionKind::kAccept ||
           (moves_words && model_.plan.dead().ends[action.actor].unread_words);
  }

  // Takes the small step that ends as the pull's did, and none if that changed only what is dead.
  void append_step_to(const Action& action, int64_t status, std::vector<uint64_t> target,
                      std::vector<uint64_t>& state) {
    const PullTable::Choices& actions = model_.pulls.directions[action.actor][action.kind];
    if (status == kTaken) {
      stepper_.forget(target.data());
    }
    std::vector<uint64_t> next = state;
    if (status == kTaken && target == state) return;
    bool goes_on = true;
    for (uint32_t choice = 0; goes_on; ++choice) {
      const int64_t found = stepper_.take(actions.of(choice), choice, state.data(), next.data());
      if ((found & kStatusMask) == status && (status != kTaken || next == target)) {
        spelt_.push_back(step_id(action.kind, action.actor, choice));
        return state.swap(next);
      }
      goes_on = choice == 0 ? actions.later != kNone : stepper_.has_next_choice(actions.later, found);
    }
    throw FailedCheck("no small step ends as a pulled one did");
  }

  // A pull forgets nothing on its way, so it can take a dead error completion, which among small steps is
  // eager. The choice of that event is how many failed requests were left, which tells if it has happened.
  void append(std::span<const SmallStep> path) {
    std::vector<uint64_t> from = state_;
    std::vector<uint64_t> to = state_;
    std::vector<uint64_t> pulled = state_;
    for (auto [index, choice] : path) {
      if (index == kNone) {
        pulled = from;
        continue;
      }
      const Action& action = model_.table.actions[index];
      const int64_t status =
          stepper_.caller().take(index, choice, std::vector(pulled).data(), pulled.data()) & kStatusMask;
      if (is_of_end(action.kind) && may_differ_in_a_pull(action)) {
        append_step_to(action, status, pulled, from);
        continue;
      }
      if (action.kind == ActionKind::kCompleteInError &&
          std::exchange(choice, 0) > requests_in(from, action.actor)) {
        continue;
      }

      spelt_.push_back(step_id(action.kind, action.actor, choice));
      if (stepper_.take(index, choice, from.data(), to.data()) == kTaken) {
        from.swap(to);
      }
    }
  }

  // These two say whether a state follows.
  bool take_pulled(size_t run) {
    puller_.expand(state_.data());
    if (run >= puller_.steps().size()) {
      return false;
    }
    append(puller_.steps().path(run));
    std::copy_n(puller_.steps().state(run), state_.size(), state_.begin());
    return puller_.steps().status(run) == kTaken;
  }

  bool take_small(StepId step) {
    const auto choice = static_cast<uint32_t>(step);
    const std::vector<uint64_t> from = state_;
    int64_t status = kNotEnabled;
    stepper_.scan(from.data());
    for_each_candidate(stepper_.candidates, [&](uint32_t index) {
      const Action& action = model_.table.actions[index];
      if (step_id(action.kind, action.actor, choice) == step &&
          (action.more_choices ? choice >= action.choice : choice == action.choice)) {
        status = stepper_.take(index, choice, from.data(), state_.data());
      }
    });
    return status == kTaken;
  }

  bool shows(ViolationKind kind, const uint64_t* state, int64_t flags) {
    RestJudge judge(model_.plan, model_.layout, model_.table);
    judge.begin(*stepper_.kernel, state, (flags & kDone) != 0);
    while (!judge.resume(stepper_, stepper_.work() + Stepper::kSliceWork)) {
    }
    return judge.violation() == kind ||
           (kind == ViolationKind::kStuck && judge.suspect() && judge.suspect()->stuck);
  }

  void come_to_rest(ViolationKind kind) {
    const int64_t flags = stepper_.scan(state_.data());
    if ((flags & kStatusMask) != kTaken && violation_of(flags) == kind) return;
    puller_.expand(state_.data());
    // To judge a large hang again takes seconds, so that is done only where there is a choice.
    bool has_choice = false;
    for (size_t rest = 0; rest < puller_.rests().size(); ++rest)
      has_choice |= !puller_.rests().path(rest).empty();
    if (!has_choice || ((flags & kMayBeQuiet) != 0 && shows(kind, state_.data(), flags))) return;
    for (size_t rest = 0; rest < puller_.rests().size(); ++rest) {
      if (shows(kind, puller_.rests().state(rest), flags)) {
        return append(puller_.rests().path(rest));
      }
    }
  }

  const NativeModel& model_;
  Stepper stepper_;
  RestJudge scout_;  // As in the search, or a state could have other steps here.
  Puller puller_;
  OutrunValues outrun_;
  std::vector<uint64_t> state_;
  bool running_;
  std::vector<StepId> spelt_;
};

}  // namespace
}  // namespace compiler

void spell_out(const Model& model, std::span<const StepId> path, ViolationKind kind, const SpeltSteps& take) {
  compiler::Speller(dynamic_cast<const compiler::NativeModel&>(model.for_runs())).spell(path, kind, take);
}

void spell_out(const Program& program, Reductions reductions, std::span<const StepId> path,
               ViolationKind kind, const SpeltSteps& take) {
  const bool can_be_at_rest =
      kind == ViolationKind::kStuck || kind == ViolationKind::kFinal || kind == ViolationKind::kRange;
  if (can_be_at_rest || std::ranges::any_of(path, compiler::is_pulled)) {
    return spell_out(*compile(program, {reductions}), path, kind, take);
  }
  for (const StepId& step : path) take({&step, 1}, false);
}

}  // namespace ringcheck

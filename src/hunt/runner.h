// What random runs and the shrinker move with: a walker, and the judge of `stuck` and `final`. Not
// thread-safe.
#pragma once

#include <optional>
#include <vector>

#include "compiler/expander/rest_judge.h"
#include "compiler/walk/walker.h"

namespace ringcheck::hunt {

// A run from the initial state to a violation. If a step fails, it is the last.
struct Bug {
  ViolationKind kind = ViolationKind::kAssertion;
  std::vector<StepId> path;
};

class Runner {
 public:
  // The model must outlive it, and be one that compile() gave for a fixed length. `aim` is the walker's.
  explicit Runner(const Model& compiled, uint32_t aim = kNone)
      : model(dynamic_cast<const compiler::NativeModel&>(compiled.for_runs())),
        walker(model, aim),
        judge_(model.plan, model.layout, model.table) {
    judge_.begin_levels(true);  // A long search for progress would take the time of thousands of runs.
  }

  walking::Position start() { return walker.position_at(model.initial_state()); }

  // Asks `stuck` and `final` of a position, which must stay as it is until judge() has given true.
  void ask(const walking::Position& at) {
    if (!at.may_be_quiet()) return;
    judge_.begin(model.kernel(), at.state.data(), at.is_done());
    is_asked_ = true;
  }
  // Works until `stop_work` at most. Gives false if it has yet to answer.
  bool judge(uint64_t stop_work, std::optional<ViolationKind>& answer) {
    if (!is_asked_) return true;
    const uint64_t before = work();
    is_asked_ = !judge_.resume(walker.stepper(), stop_work);
    judging_work_ += work() - before;
    if (!is_asked_) answer = judge_.violation();
    return !is_asked_;
  }

  bool is_asked() const { return is_asked_; }
  // The way out of a quiet state can be the whole rest of its run, so judging could take all the time.
  bool has_judged_its_share() const { return judging_work_ > work() / 4 + compiler::Stepper::kSliceWork; }

  uint64_t work() const { return walker.stepper().work(); }  // As Expansion::work.
  uint64_t end_of_slice() const { return work() + compiler::Stepper::kSliceWork; }
  std::span<const uint8_t> coverage() const { return walker.stepper().coverage(); }

  const compiler::NativeModel& model;
  walking::Walker walker;

 private:
  compiler::RestJudge judge_;
  bool is_asked_ = false;
  uint64_t judging_work_ = 0;
};

}  // namespace ringcheck::hunt

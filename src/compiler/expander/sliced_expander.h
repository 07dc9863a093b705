// What the expanders share: a batch is worked through in slices, and each call gives what its slice found.
#pragma once

#include <algorithm>

#include "compiler/expander/rest_judge.h"
#include "compiler/native_model.h"

namespace ringcheck::compiler {

class SlicedExpander : public Expander {
 public:
  Expansion resume() final {
    stepper_.kernel = &model_.kernel();
    findings_.clear();
    origins_.clear();
    endings_.clear();
    written_ = sum_ = 0;
    const uint64_t work_before = stepper_.work();
    stop_work_ = work_before + Stepper::kSliceWork;
    const bool finished = run_slice();
    return {{successors_.data(), written_},
            findings_,
            !finished,
            stepper_.work() - work_before,
            origins_,
            endings_,
            sum_};
  }

  void begin_levels(bool undecided) final { judge_.begin_levels(undecided); }
  std::optional<Suspect> suspect() const final { return judge_.suspect(); }
  std::span<const uint8_t> coverage() const final { return stepper_.coverage(); }

 protected:
  explicit SlicedExpander(const NativeModel& model)
      : model_(model),
        actions_(model.table.actions),
        stepper_(model.table, model.state_words(), model.program.points.count),
        judge_(model.plan, model.layout, model.table) {
    // Neither a proof nor a search that was asked for small steps is followed by one for a shorter hang.
    const Reductions asked = model.options.reductions;
    if (asked.is_for_proof() || asked == kSmallSteps) judge_.ignore_busy_states();
    std::ranges::copy(model.initial_coverage(), stepper_.coverage().begin());
  }

  // Gives false if it stopped short of the batch's end.
  virtual bool run_slice() = 0;

  const NativeModel& model_;
  std::span<const Action> actions_;
  Stepper stepper_;
  RestJudge judge_;

  // Of the current slice.
  uint64_t stop_work_ = 0;
  std::vector<uint64_t> successors_;
  size_t written_ = 0;
  uint64_t sum_ = 0;
  std::vector<Finding> findings_;
  std::vector<Origin> origins_;
  std::vector<Origin> endings_;
};

}  // namespace ringcheck::compiler

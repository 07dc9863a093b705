// Estimates what a search spends on a state, as Expansion::work, from states that random runs have reached.
// Not thread-safe.
#pragma once

#include "compiler/model.h"

namespace ringcheck::hunt {

class StateCost {
 public:
  // The model must outlive it.
  explicit StateCost(const Model& model) : expander_(model.expander()) { expander_->begin_levels(true); }

  // Works for about a millisecond at most, and a state that takes longer counts as no more. Throws InputError
  // as Expander::expand() does.
  void sample(std::span<const uint64_t> state) {
    work_ += expander_->expand(state).work + kInsertionWork;
    ++samples_;
  }

  uint64_t work() const { return work_; }  // Of all samples.
  double mean() const {
    return samples_ == 0 ? 0 : static_cast<double>(work_) / static_cast<double>(samples_);
  }

 private:
  static constexpr uint64_t kInsertionWork = 150;

  const std::unique_ptr<Expander> expander_;
  uint64_t work_ = 0;
  uint64_t samples_ = 0;
};

}  // namespace ringcheck::hunt

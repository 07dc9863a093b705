// The runs in which late refusals are forgiven, as refusals.h explains. Immutable once built.
#pragma once

#include "reference/fabric/fabric.h"

namespace ringcheck {

class Forgiving {
 public:
  explicit Forgiving(const Program& program);
  Forgiving(const Forgiving&) = delete;

  // It has the steps of the program's own. But its states say of each `srd` end whether it is struck.
  const Fabric& fabric() const { return fabric_; }

  // Whether the step completes a late refusal, which takes or would take an excuse away.
  bool is_late_refusal(const State& state, Step step) const;
  // The state after that step, had the notice found a receive.
  State forgive(State state, Step step) const;
  // The state after that step, but with no mistake noted.
  State overlook(State state, Step step) const;
  bool is_abort(const State& state, Step step) const;
  // As Fabric::apply(), in a run that has forgiven something.
  Outcome apply(const State& before, Step step, State& after, Observer* observer = nullptr) const;

 private:
  const Program program_;
  const Fabric fabric_{program_};
};

}  // namespace ringcheck

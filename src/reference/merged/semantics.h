// A choice of steps for the reference checker to search: the literal ones, or merged ones that each stand for
// a run of literal ones. Either way a state is one that literal steps reach, and they decide `stuck` from it.
//
// Implementations are immutable once built, so any number of threads may use one.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/step_id.h"
#include "reference/fabric/fabric.h"

namespace ringcheck {

// Valid only during the call that it is passed to.
struct Transition {
  StepId id = 0;
  std::span<const Step> steps;  // The literal steps. If the outcome is not ok, the last is the one to blame.
  const Outcome& outcome;
  const State& state;
};

using TransitionVisitor = std::function<void(const Transition&)>;

class Semantics {
 public:
  virtual ~Semantics() = default;

  virtual const Fabric& fabric() const = 0;

  // Visits the initial state once, with the literal steps (often none) that lead to it from Fabric::start().
  virtual void start(Observer* observer, const TransitionVisitor& visit) const = 0;

  // Visits each step out of `state`, in a fixed order. The observer is told the points that these steps
  // reach, and those that `state` reaches by itself (Fabric::observe).
  virtual void expand(const State& state, Observer* observer, const TransitionVisitor& visit) const = 0;

  // Visits the step out of `state` that has this id, if there is one. Other steps may pass a limit of the
  // language.
  virtual void follow(const State& state, StepId id, const TransitionVisitor& visit) const;

  // Replaces `bytes` with the state's key. Of the states with one key, the checker keeps only the first.
  virtual void key(const State& state, std::string& bytes) const { encode(state, bytes); }

  // Whether `stuck` and `final` are asked of this state.
  virtual bool quiet(const State& state) const = 0;
};

// One step for each literal step. A StepId is the step's position in Fabric::list_all().
std::unique_ptr<Semantics> literal_semantics(const Program& program, FabricOptions options = {});

}  // namespace ringcheck

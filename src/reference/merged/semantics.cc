#include "reference/merged/semantics.h"

namespace ringcheck {
namespace {

class LiteralSemantics final : public Semantics {
 public:
  LiteralSemantics(const Program& program, FabricOptions options) : fabric_(program, options) {}

  const Fabric& fabric() const override { return fabric_; }

  void start(Observer* observer, const TransitionVisitor& visit) const override {
    State state;
    const Outcome outcome = fabric_.start(state, observer);
    visit({0, {}, outcome, state});
  }

  void expand(const State& state, Observer* observer, const TransitionVisitor& visit) const override {
    if (observer != nullptr) {
      fabric_.observe(state, *observer);
    }
    std::vector<Step> steps;
    fabric_.list_all(state, steps);
    State next;
    for (StepId id = 0; id < steps.size(); ++id) {
      next = state;
      const Outcome outcome = fabric_.apply(next, steps[id], observer);
      visit({id, {&steps[id], 1}, outcome, next});
    }
  }

  bool quiet(const State& state) const override { return fabric_.quiet(state); }

 private:
  Fabric fabric_;
};

}  // namespace

// Enough for a path that a search of these same steps has found, since that has expanded each of its states.
void Semantics::follow(const State& state, StepId id, const TransitionVisitor& visit) const {
  expand(state, nullptr, [&](const Transition& transition) {
    if (transition.id == id) visit(transition);
  });
}

std::unique_ptr<Semantics> literal_semantics(const Program& program, FabricOptions options) {
  return std::make_unique<LiteralSemantics>(program, options);
}

}  // namespace ringcheck

// What the threads and the memory can look like together: a far finer comparison than a verdict.
//
// A situation is the live memory, the threads, the errors, the budgets and the streams of a state, once its
// eager steps are taken. Merged steps must reach every one that literal
// steps do.
#pragma once

#include <set>
#include <string>

#include "merge/plan.h"
#include "reference/merged/semantics.h"

namespace ringcheck {

// Passes every call on, and notes the situation of each state that is expanded.
class SituationRecorder final : public Semantics {
 public:
  SituationRecorder(std::unique_ptr<Semantics> inner, const Program& program, Reductions reductions)
      : inner_(std::move(inner)), plan_(program, reductions) {}

  const Fabric& fabric() const override { return inner_->fabric(); }
  void start(Observer* observer, const TransitionVisitor& visit) const override {
    inner_->start(observer, visit);
  }
  void expand(const State& state, Observer* observer, const TransitionVisitor& visit) const override;
  void key(const State& state, std::string& bytes) const override { inner_->key(state, bytes); }
  bool quiet(const State& state) const override { return inner_->quiet(state); }

  const std::set<std::string>& situations() const { return situations_; }

 private:
  bool has_only_picked_an_arm(const State& state) const;

  std::unique_ptr<Semantics> inner_;
  Plan plan_;
  mutable std::set<std::string> situations_;
};

}  // namespace ringcheck

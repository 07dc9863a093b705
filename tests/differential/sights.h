// All that literal steps can show, for comparing two variants that should have the same runs.
#pragma once

#include <set>

#include "reference/checker/checker.h"

namespace ringcheck {

using Sights = std::set<std::vector<int64_t>>;

// Literal steps, which note what each state has in the first `words` words, and perhaps which ends have
// failed.
class SightRecorder final : public Semantics {
 public:
  SightRecorder(const Program& program, uint32_t words, bool sees_errors = true)
      : inner_(literal_semantics(program)), words_(words), sees_errors_(sees_errors) {}

  const Fabric& fabric() const override { return inner_->fabric(); }
  void start(Observer* observer, const TransitionVisitor& visit) const override {
    inner_->start(observer, visit);
  }
  void expand(const State& state, Observer* observer, const TransitionVisitor& visit) const override {
    std::vector<int64_t> sight(state.memory.begin(), state.memory.begin() + words_);
    for (const EndState& end : state.ends) sight.push_back(sees_errors_ && end.has_failed() ? 1 : 0);
    sights_.insert(std::move(sight));
    inner_->expand(state, observer, visit);
  }
  void key(const State& state, std::string& bytes) const override { inner_->key(state, bytes); }
  bool quiet(const State& state) const override { return inner_->quiet(state); }

  const Sights& sights() const { return sights_; }

 private:
  std::unique_ptr<Semantics> inner_;
  uint32_t words_;
  bool sees_errors_;
  mutable Sights sights_;
};

}  // namespace ringcheck

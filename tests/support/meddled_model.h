// A model whose calls of expand() pass through a function, which can play a bug or a bad machine.
#pragma once

#include <functional>
#include <memory>
#include <utility>

#include "base/failed_check.h"
#include "compiler/model.h"

namespace ringcheck {

class MeddledModel : public Model {
 public:
  using Expand = std::function<Expansion(Expander& real, std::span<const uint64_t> records)>;

  MeddledModel(std::shared_ptr<const Model> real, Expand expand)
      : initial(real->initial_violation()), real_(std::move(real)), expand_(std::move(expand)) {}

  size_t state_words() const override { return real_->state_words(); }
  std::span<const uint64_t> initial_state() const override { return real_->initial_state(); }
  std::optional<ViolationKind> initial_violation() const override { return initial; }
  std::span<const BitField> progress_fields() const override { return real_->progress_fields(); }
  uint64_t most_progress(size_t field) const override { return real_->most_progress(field); }
  void optimise() const override { real_->optimise(); }
  const Model& for_runs() const override { return real_->for_runs(); }
  std::unique_ptr<Expander> expander() const override {
    return std::make_unique<Steps>(real_->expander(), expand_);
  }
  std::unique_ptr<Expander> small_expander() const override { return real_->small_expander(); }

  std::optional<ViolationKind> initial;

 private:
  class Steps final : public Expander {
   public:
    Steps(std::unique_ptr<Expander> real, Expand expand)
        : real_(std::move(real)), expand_(std::move(expand)) {}

    Expansion expand(std::span<const uint64_t> records) override { return expand_(*real_, records); }
    Expansion take_steps(std::span<const uint64_t> records) override { return real_->take_steps(records); }
    Expansion resume() override { return real_->resume(); }
    std::optional<Suspect> suspect() const override { return real_->suspect(); }
    void begin_levels(bool undecided) override { real_->begin_levels(undecided); }
    std::span<const uint8_t> coverage() const override { return real_->coverage(); }

   private:
    std::unique_ptr<Expander> real_;
    Expand expand_;
  };

  std::shared_ptr<const Model> real_;
  Expand expand_;
};

// What one flipped bit can do to a batch.
enum class Flip : uint8_t {
  kInState,      // Its last state becomes one that has no steps.
  kInSuccessor,  // Its last successor, if it has one, becomes another state.
  kInCode,       // A step spills.
};

inline Expansion expand_flipped(Flip flip, Expander& real, std::span<const uint64_t> records,
                                size_t state_words) {
  check_own_work(flip != Flip::kInCode, "a step gave a value that the state has no room for");
  const Expansion expansion =
      real.expand(records.first(records.size() - (flip == Flip::kInState ? state_words : 0)));
  if (const auto words = flip == Flip::kInState ? records : expansion.records; !words.empty()) {
    const_cast<uint64_t&>(words.back()) ^= uint64_t{1} << 63U;
  }
  return expansion;
}

}  // namespace ringcheck

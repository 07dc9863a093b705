// The steps of a native model, with what each means for fairness. For one thread at a time.
#pragma once

#include <functional>
#include <memory>

#include "compiler/expander/stepper.h"
#include "compiler/native_model.h"
#include "cycles/labels.h"

namespace ringcheck::cycles {

class Steps {
 public:
  static constexpr uint32_t kOutside = UINT32_MAX;

  struct Taken {
    uint32_t record = 0;
    uint32_t label = kOutside;  // Unless a cycle that starves the goal can have this step.
    StepId step = 0;
  };
  using Visit = std::function<void(std::span<const uint64_t> successors, std::span<const Taken>)>;

  // The model must outlive it, and be compiled for cycles.
  explicit Steps(const compiler::NativeModel& native);
  virtual ~Steps() = default;

  // Visits all successors of the records, a few at a time. A step that ends the run has none. `goal` is one
  // of fair_goals(), or kNone if every step may be kOutside.
  virtual void expand(std::span<const uint64_t> records, uint32_t goal, const Visit& visit) = 0;
  // As Expander::coverage().
  virtual std::vector<uint8_t> coverage() const = 0;

  std::vector<uint64_t> initial_state() const;

  const compiler::NativeModel& model;
  Labels labels;

 protected:
  // Reads those of a successor, and clears them.
  struct Deeds {
    bool moves = false;
    bool tries_guard = false;
    bool serves = false;
  };
  Deeds take_deeds(uint64_t* state, uint32_t goal) const;

  bool owes(const uint64_t* state, uint32_t goal) {
    return stepper_.run(model.kernel().owes_goal, state, goal) != 0;
  }

  compiler::Stepper stepper_;

 private:
  std::vector<std::pair<size_t, uint64_t>> words_of_deeds_;  // Each with its mask.
};

// See moves.cc and duties.cc. The model must have for_moves() and for_duties() of some reductions.
std::unique_ptr<Steps> steps_with_moves(const compiler::NativeModel& model);
std::unique_ptr<Steps> steps_with_duties(const compiler::NativeModel& model);

// Whether the argument of duties.cc holds for the program.
bool has_native_duties(const Program& program);

}  // namespace ringcheck::cycles

// Takes a run through a model's small steps, one at a time, and makes no successor that it does not need.
//
// A run depends on the model and its seed alone, and so does its work. Its steps are among those that
// Model::small_expander() gives, but for the speed nothing rests on that, since each violation is replayed.
// The walker asks neither `stuck` nor `final`. For one thread at a time.
#pragma once

#include <optional>

#include "compiler/expander/stepper.h"
#include "compiler/native_model.h"
#include "compiler/walk/schedule.h"

namespace ringcheck::walking {

// A state, and what a scan has shown of it.
struct Position {
  std::vector<uint64_t> state;
  std::vector<uint64_t> candidates;
  int64_t flags = 0;

  bool is_done() const { return (flags & compiler::kDone) != 0; }
  bool may_be_quiet() const { return (flags & compiler::kMayBeQuiet) != 0; }
  std::optional<ViolationKind> violation() const {
    return compiler::is_finding(flags, true) ? std::optional(compiler::violation_of(flags)) : std::nullopt;
  }
};

struct Walk {
  Position at;
  Dice dice;
  Schedule schedule;
  uint64_t name = 0;  // Under which the walker remembers its states.
  uint64_t hash = 0;  // Of its state, less that of its first.
  uint64_t idle = 0;  // Steps since it last reached a state that was new to it.
  bool explores =
      false;  // A state is new to it only if no such walk has had it. It began at the initial one.
  bool could_abort = false;  // It has passed over a step that ends the run.
};

struct Move {
  StepId step = 0;                         // 0 if there was none to take.
  std::optional<ViolationKind> violation;  // Of the step, or of the state that it gave.
};

// Its calls throw as violation_of() does.
class Walker {
 public:
  // The model must outlive it, and have no initial violation. With an `aim`, which is one of Program::points,
  // to reach that counts as the only violation, and a real one is a dead end.
  explicit Walker(const compiler::NativeModel& model, uint32_t aim = kNone);
  Walker(const Walker&) = delete;

  Position position_at(std::span<const uint64_t> state);
  // A new run from there, with a schedule of its own.
  Walk start(Position from, uint64_t seed);
  // One that goes on with that run's schedule, and with other luck.
  Walk branch(const Walk& trunk, uint64_t seed);

  // Takes the step of the highest score that leads to a state which is new to the run, or else one that leads
  // back into it, to where it has been least. It takes a fault only if one is wanted, and then before all
  // else.
  Move step(Walk& walk, bool wants_fault);
  // Takes just that step, or if `loosely`, else the first of its kind and actor.
  Move follow(Position& at, StepId step, bool loosely = false);

  // How many faults may be enabled there.
  uint32_t faults_offered(const Position& at) const;
  // That the last step() left, if it gave a state. It lasts until the next call that is not const.
  std::span<const uint64_t> state_before() const { return next_; }

  compiler::Stepper& stepper() { return stepper_; }  // It has the work and the coverage.
  const compiler::Stepper& stepper() const { return stepper_; }

 private:
  struct Choice {
    uint32_t action = 0;
    uint32_t choice = 0;
  };

  bool has_hit_aim();
  void scan(Position& at);
  void rank(Walk& walk, bool wants_fault);
  uint32_t count_choices(const Position& at, uint32_t action, uint32_t most);
  uint32_t first_choice(Walk& walk, uint32_t action);
  uint64_t hash_of_next(const Walk& walk);
  uint64_t& visits(const Walk& walk, uint64_t hash);
  int64_t take(const Position& at, Choice choice);
  Move arrive(Position& at, Choice choice, int64_t status);

  const compiler::NativeModel& model_;
  const std::span<const Action> actions_;
  const uint32_t aim_;
  const Lanes lanes_;
  compiler::Stepper stepper_;
  std::vector<uint64_t> next_;
  std::vector<uint64_t> faults_;                      // A bit for each action.
  std::vector<std::pair<int64_t, uint32_t>> ranked_;  // Scores and actions.
  std::vector<std::array<uint64_t, 4>> seen_;         // With one to a bucket, a spin could evict itself.
  std::vector<std::array<uint64_t, 4>> explored_;
  Schedule::Taste taste_ = Schedule::Taste::kFirst;  // Of the step in hand.
  uint64_t walks_ = 0;
};

}  // namespace ringcheck::walking

// The literal steps of docs/fabric.md, and what taking one can lead to.
#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <vector>

#include "base/violation.h"
#include "language/program.h"

namespace ringcheck {

// The rows of language/tables/steps.h say what the numbers mean. An end is the requester, except for kPlace.
struct Step {
  StepKind kind = StepKind::kThread;
  uint32_t actor = 0;
  uint32_t which = 0;
  uint32_t request = 0;  // An index in EndState::requests.
  auto operator<=>(const Step&) const = default;
};

// Whether data comes out of memory, other than for an atomic.
constexpr bool reads_memory(StepKind kind) {
  return is_of_end(kind) && (kSteps[kind].words.reads & (Access::kSource | Access::kSampled)) != 0;
}

// The end at which the step of an end happens.
constexpr EndId scene_of(Step step) {
  return kSteps[step.kind].actor == StepRow::kPeer ? peer_of(step.actor) : step.actor;
}

struct Violation {
  ViolationKind kind = ViolationKind::kAssertion;
  std::string message;
  Location where;              // Line 0 if no one line is to blame.
  bool awaits_stores = false;  // A hang in which a `post_recv` waits for its thread's stores.
  uint32_t goal = kAnyGoal;    // That a hang cannot reach.
};

struct Outcome {
  enum Kind : uint8_t { kOk, kAborted, kViolation };
  Kind kind = kOk;         // Unless it is kOk the run is over, and the state is only good for showing.
  bool progress = false;   // A delivery or a process's end; or `progress`, once no more of those are owed.
  bool retried = false;    // A thread found a guard false: it passed a kRetry.
  bool moved = false;      // A thread did more than try a guard.
  bool loads_old = false;  // A thread loaded an old value.
  bool lingers = false;    // A thread kept a late load waiting.
  bool cut = false;        // It is kAborted, by an avoidable end.
  std::vector<uint32_t> goals;  // Those of Program::goals that a thread has served, or if `cut`, given up.
  Violation violation;
  bool ok() const { return kind == kOk; }
};

// Told what a step does, as it does it.
class Observer {
 public:
  virtual ~Observer() = default;
  virtual void reached(uint32_t /*point*/) {}  // One of Program::points.
  virtual void gave(int64_t /*value*/) {}      // The result of a thread's load, call, test or `any`.
  virtual void wrote(uint32_t /*address*/, int64_t /*value*/) {}  // To memory, changed or not.
  virtual void took_remainder(const Expr& /*remainder*/, int64_t /*a*/, int64_t /*b*/) {}  // As Environment.
};

// A flag for each of Program::points.
class Coverage final : public Observer {
 public:
  explicit Coverage(const Program& program) : flags(program.points.count) {}
  void reached(uint32_t point) override { flags[point] = true; }

  std::vector<bool> flags;
};

}  // namespace ringcheck

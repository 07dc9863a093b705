// Which endless runs of literal steps are fair, as docs/language.md defines them for `starved`.
//
// A *duty* is something that can be done in a state: a thread's step, its try of one arm, or the oldest work
// in one of the fabric's queues. No fair run neglects one duty in every step from some point on. A *debt*
// comes from a step that can only be repeated so often until another happens, as a load of an old value can
// until the word changes. A fair run that makes a debt again and again also pays it again and again.
#pragma once

#include <compare>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "reference/fabric/fabric.h"

namespace ringcheck {

struct Duty {
  // The last five are debts.
  enum Kind : uint8_t { kThread, kQueue, kOldValue, kLateLoad, kUsedNumbers, kAtomic, kTurn };
  Kind kind = kThread;
  uint32_t actor = 0;  // A Step::actor, an address or a queue pair.
  uint32_t which = 0;  // An arm, the StepKind that names a queue, or the Pc of a turn.
  auto operator<=>(const Duty&) const = default;
};
using Duties = std::vector<Duty>;  // Sorted.
void add_duty(Duties& duties, Duty duty);

// All that one step means for fairness and for the goals.
struct Conduct {
  Duties neglects;
  Duties owes;
  Duties pays;
  std::vector<uint32_t> lacks;  // The fair goals that are still owed, and that it does not serve.

  void add(const Conduct& next);  // Makes it that of both steps together.
  auto operator<=>(const Conduct&) const = default;
};

// Immutable, and so thread-safe. The fabric must outlive it.
class Fairness {
 public:
  explicit Fairness(const Fabric& fabric);

  // `enabled` is all that Fabric::list_all() gives in that state.
  Duties duties(const State& state, std::span<const Step> enabled) const;

  struct Taken {
    const State& before;
    std::span<const Step> enabled;
    Step step;
    const Outcome& outcome;
    const State& after;
  };
  // `due` is the duties() of the state before.
  Conduct conduct(const Taken& taken, Duties due) const;

  // As a clause: "worker[1] has a step or an arm that it never tries".
  std::string complaint(Duty duty) const;

 private:
  // Where a thread stands in a `choose`.
  struct Choice {
    uint32_t arms = 1;
    std::vector<uint32_t> tried;  // Those whose guard it is in, and can still fail.
  };

  bool does(const Taken& taken, Duty duty) const;
  void add_debts(const Taken& taken, Conduct& conduct) const;

  const Fabric& fabric_;
  std::vector<std::vector<Choice>> choices_;  // By thread and pc.
};

// Whether a run is fair that takes all of some steps again and again. Not thread-safe.
class FairnessAccount {
 public:
  void add(const Conduct& step);

  // What all the steps neglect, or else a debt that none pays.
  std::optional<Duty> unmet() const;
  bool is_fair() const { return has_steps_ && !unmet(); }
  bool neglects_nothing() const { return has_steps_ && sum_.neglects.empty(); }
  const std::vector<uint32_t>& lacking() const { return sum_.lacks; }
  bool pays_for(const Conduct& step) const;
  bool gains_by(const Conduct& step) const;

 private:
  Conduct sum_;
  bool has_steps_ = false;
};

}  // namespace ringcheck

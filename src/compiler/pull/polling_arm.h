// An arm of a `choose` that polls one send queue and, given `OK`, only counts that and comes back.
//
// It tells whether such a poll could as well come after any other arm. That is worked out on the thread's
// code alone, from the values of a few of its scalars, with every other step free to give any result.
// deferred_polls.h has the argument. Immutable, and it points into its plan.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "merge/dead/local_run.h"
#include "merge/plan.h"

namespace ringcheck::compiler {

using ArmSet = uint32_t;  // A bit for each of the first arms of a `choose`.
inline constexpr uint32_t kMostClashingArms = 32;

class PollingArm {
 public:
  static constexpr EndId kClosed = kNone - 1;

  // A poll that can wait.
  struct Poll {
    KnownScalars after;
    std::vector<Pc> path;
    uint32_t most_room = 0;  // The free places that another arm needs in the send queue.
    ArmSet clashing = 0;  // Only their guards commute with it, so it can wait only while they give no step.
  };

  // Those of one thread.
  static std::vector<PollingArm> all_of(const Plan& plan, uint32_t thread);

  // These two need the values of `key` alone. The first gives the end that the arm tests and, given a
  // completion, polls; kClosed if its guard fails, before the test or after it; or kNone if neither is sure.
  EndId end(const KnownScalars& values) const;
  std::optional<Poll> defer(const KnownScalars& values, int64_t id) const;

  uint32_t thread = 0;
  Pc choose = kNone;
  uint32_t arm = 0;
  std::set<uint32_t> counters;  // The variables that it sets, and that last.
  std::set<uint32_t> key;

 private:
  // Another arm, run both without the poll and after it.
  struct Twins {
    Pc pc = kNone;
    KnownScalars without;
    KnownScalars after;
    uint32_t posts = 0;
    std::pair<Pc, Pc> guess{kNone, kNone};  // The last branch of unknown outcome, until a variable is set.
    auto operator<=>(const Twins&) const = default;
  };

  PollingArm(const Plan& plan, uint32_t id, Pc at, uint32_t index);

  const std::vector<Instruction>& code() const { return plan_->program.threads[thread].code; }
  bool find_steps();
  bool find_variables(Pc pc, const KnownScalars& status, std::vector<Pc>& path, size_t& budget);
  void add_compared(ExprId expr);
  std::optional<LocalRun> run(const KnownScalars& values, int64_t id, EndId polled,
                              std::pair<Pc, Pc> guess) const;
  bool is_alike(ExprId expr, const Twins& twins) const;
  bool advance(Twins& twins, EndId polled, uint32_t& room) const;
  bool commutes_with(const Twins& first, bool whole, int64_t id, EndId polled, uint32_t& most_room) const;
  bool meet_again(const Twins& twins, int64_t id, EndId polled) const;

  const Plan* plan_;
  Pc test_ = kNone;
  Pc poll_ = kNone;
};

}  // namespace ringcheck::compiler

// The table of reductions: each way in which a search leaves out states, what that preserves, and where it
// does not apply. Nothing else turns a reduction off, so none is off in silence. Thread-safe.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "language/program.h"
#include "language/tables/table.h"

namespace ringcheck {

struct Plan;

// Each comes after those that it rests on.
enum class Reduction : uint8_t {
  kEagerSteps,
  kDeadValues,
  kPulledSteps,
  kFollowingSteps,
  kGatedCommits,
  kDeferredPolls,
  kOutrunValues,
  kDueDeliveries,
  kUnreadRaces,
  kFiniteRuns,
  kSureSteps,
  kMarks,
  kSubsumedSteps,
  kEarlyCredits,
};

constexpr uint32_t bit_of(Reduction reduction) { return 1U << static_cast<uint32_t>(reduction); }

// What a search may need of a reduction, as a set of these.
struct Preserved {
  enum : uint8_t {
    kSafety = 1,    // If a run has a violation, one that is kept has one too.
    kHangs = 2,     // Likewise for `stuck` and `final`.
    kFairRuns = 4,  // It keeps each quiet state that a thread passes, by which a run is fair or not.
    // It adds no run, and drops no state for the order of the search. So a violation is real, and the first
    // level that has one gives a shortest trace. A search that can only prove `safe` does without.
    kLeastDepth = 8,
    kFairCycles = 16,  // If a fair run starves a goal, one that is kept does too.
    // It can judge a state that may come to an avoidable `abort` before any progress. A hasty search that
    // does without is *hopeful*: no thread pauses for such an `abort`, and such a state is undecided.
    kCutRuns = 32,
    // Each endless fair run has an endless path on which each thread makes the same moves. See
    // cycles/moves.cc.
    kMoves = 64,
  };
};

// How many entries of each end's queues a state has bits for, or 0 for all that they can hold. Ends may share
// a width, since any choice of them is sound. See compiler/layout/storage.h.
struct QueueWidths {
  uint16_t& of(EndId end) { return entries[end % entries.size()]; }
  uint16_t of(EndId end) const { return entries[end % entries.size()]; }
  bool operator==(const QueueWidths&) const = default;

  std::array<uint16_t, 32> entries{};
};

// What a search asks for. A path can be followed only under the same.
struct Reductions {
  uint32_t switched_off = 0;  // The bit_of() each.
  // What it does without, of Preserved. One that waives fair runs is *hasty*: beside an avoidable `abort` it
  // is undecided where a reduction could hide a hang. Only the fast engine can be. See hang_graph.cc.
  uint8_t waived = 0;
  uint64_t unmarked = 0;       // The bit_of_array() each on which no load leaves a mark.
  QueueWidths widths;          // Who sets any must heed Points::kTooNarrow.
  bool for_cycles = false;     // Each step notes its Layout::deeds.
  uint16_t logged_values = 0;  // If not 0, each step notes what a program would log of it, in Layout::log.

  // Arrays may share a bit, since any choice of them is sound.
  static constexpr uint64_t bit_of_array(uint32_t array) { return uint64_t{1} << array % 64; }

  // Whether it needs no least depth, and so can only show `safe`.
  bool is_for_proof() const { return (waived & Preserved::kLeastDepth) != 0; }
  Reductions without(Reduction reduction) const {
    return {switched_off | bit_of(reduction), waived, unmarked, widths, for_cycles, logged_values};
  }
  bool is_off(Reduction reduction) const { return (switched_off & bit_of(reduction)) != 0; }
  bool operator==(const Reductions&) const = default;
};

inline constexpr Reductions kHasty = {.waived = Preserved::kFairRuns};
inline constexpr Reductions kHopeful = {.waived = Preserved::kFairRuns | Preserved::kCutRuns};
inline constexpr Reductions kSmallSteps = {.switched_off = bit_of(Reduction::kPulledSteps)};

// Of Preserved.
uint8_t needs_of(const Program& program, Reductions reductions);

// Whether the program has an avoidable end, and the search does not keep the fair runs that could come to it.
bool may_hide_hangs(const Program& program, Reductions reductions);

// A place where a reduction does not apply.
struct Gap {
  std::string why;        // A clause for the user.
  std::string name;       // Of the place, or empty for the whole variant.
  uint32_t part = kNone;  // The thread or queue pair, as its row says.
};
using Gaps = std::vector<Gap>;

struct ReductionRow {
  std::string_view name;
  uint8_t preserves = 0;
  uint32_t rests_on = 0;  // It is argued only together with these.
  // It may read the plan's usage, old values and directions.
  Gaps (*why_not)(const Plan&) = nullptr;
  // Where it applies, but does less than it could. It may read all of the plan.
  Gaps (*shortfalls)(const Plan&) = nullptr;
  // It can raise an alarm in a safe variant, so a proof without it comes before the search by levels.
  bool over_approximates = false;
  // The variants in which it does not preserve kFairCycles after all.
  bool (*loses_cycles)(const Program&) = nullptr;
};

namespace gaps {

Gaps of_pauses(const Plan& plan);  // By thread.
Gaps of_strays(const Plan& plan);
Gaps of_strays_and_restarts(const Plan& plan);
Gaps of_dead_values(const Plan& plan);
Gaps of_pulled_steps(const Plan& plan);    // By queue pair.
Gaps of_deferred_polls(const Plan& plan);  // By thread.
Gaps of_finite_runs(const Plan& plan);
Gaps of_outrun_values(const Plan& plan);
Gaps of_due_deliveries(const Plan& plan);
Gaps of_sure_steps(const Plan& plan);
Gaps of_marks(const Plan& plan);  // By thread.
Gaps of_early_credits(const Plan& plan);
bool has_contested_queue(const Program& program);

}  // namespace gaps

// clang-format off
constexpr ReductionRow reduction_row(Reduction reduction) {
  using enum Reduction;
  constexpr uint8_t kVerdicts = Preserved::kSafety | Preserved::kHangs | Preserved::kLeastDepth;
  switch (reduction) {
    case kDeadValues: return {.name = "dead-values", .preserves = kVerdicts | Preserved::kFairRuns | Preserved::kFairCycles | Preserved::kMoves, .why_not = gaps::of_strays_and_restarts, .shortfalls = gaps::of_dead_values};
    case kEagerSteps: return {.name = "eager-steps", .preserves = kVerdicts | Preserved::kFairCycles | Preserved::kMoves, .loses_cycles = gaps::has_contested_queue};
    case kPulledSteps: return {"pulled-steps", kVerdicts | Preserved::kMoves, bit_of(kEagerSteps), gaps::of_pulled_steps};
    case kFollowingSteps: return {"following-steps", kVerdicts | Preserved::kMoves, bit_of(kPulledSteps), gaps::of_pauses};
    case kGatedCommits: return {"gated-commits", kVerdicts, bit_of(kFollowingSteps)};
    case kDeferredPolls: return {"deferred-polls", kVerdicts, bit_of(kPulledSteps), gaps::of_deferred_polls};
    case kOutrunValues: return {"outrun-values", kVerdicts, bit_of(kPulledSteps) | bit_of(kDeadValues), gaps::of_outrun_values};
    case kDueDeliveries: return {"due-deliveries", kVerdicts | Preserved::kMoves, bit_of(kPulledSteps), gaps::of_due_deliveries};
    case kUnreadRaces: return {"unread-races", kVerdicts | Preserved::kMoves, bit_of(kPulledSteps)};
    case kFiniteRuns: return {"finite-runs", Preserved::kSafety | Preserved::kHangs, bit_of(kEagerSteps), gaps::of_finite_runs};
    case kSureSteps: return {"sure-steps", Preserved::kSafety | Preserved::kHangs, bit_of(kPulledSteps), gaps::of_sure_steps};
    case kMarks: return {.name = "marks", .preserves = Preserved::kSafety | Preserved::kHangs, .rests_on = bit_of(kSureSteps), .why_not = gaps::of_marks, .over_approximates = true};
    case kSubsumedSteps: return {"subsumed-steps", Preserved::kSafety | Preserved::kHangs, bit_of(kSureSteps)};
    case kEarlyCredits: return {"early-credits", Preserved::kSafety | Preserved::kHangs, bit_of(kSureSteps), gaps::of_early_credits};
  }
  return {};
}
// clang-format on

inline constexpr Table<Reduction, reduction_row> kReductions;

// `asked`, without the rows that could lose a fair cycle of this program.
Reductions keeping_fair_cycles(const Program& program, Reductions asked);
// Those of `asked` for the two searches of src/cycles.
Reductions for_moves(Reductions asked);
Reductions for_duties(Reductions asked);

constexpr Reductions for_proof(Reductions reductions) {
  reductions.waived |= Preserved::kLeastDepth;
  return reductions;
}

// Without those that over-approximate.
Reductions careful(Reductions reductions);

// What the user is told.
struct ReductionOff {
  std::string name;
  std::string why;
  std::vector<std::string> where;  // Empty for the whole variant.
  bool operator==(const ReductionOff&) const = default;
};

// Joins it to an entry of the same name and reason, if there is one.
void add_to(std::vector<ReductionOff>& all, ReductionOff off);

// The table, applied to one variant and one search.
class ChosenReductions {
 public:
  ChosenReductions() = default;
  ChosenReductions(const Plan& plan, Reductions asked);

  // With no `part`, whether it applies anywhere.
  bool applies(Reduction reduction, uint32_t part = kNone) const;

  // Adds a gap that only an engine knows of, unless that part has one.
  void add(Reduction reduction, Gap gap);

  // In the table's order, with one entry for each reason. It leaves out those that only rest on one that is
  // off.
  std::vector<ReductionOff> off(const Plan& plan) const;

 private:
  uint32_t on_ = 0;
  std::array<Gaps, kReductions.kSize> gaps_;
};

}  // namespace ringcheck

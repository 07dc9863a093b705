// What a search found, and the limits within which it looked.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/cause.h"
#include "base/step_id.h"
#include "base/violation.h"

namespace ringcheck {

inline constexpr uint32_t kUsualMaxDepth = 100'000;

// Limits apply between levels, so a level that has a violation still reports it.
struct SearchLimits {
  uint64_t max_states = 12'000'000'000;
  std::optional<uint32_t> max_depth;  // If it was stated.
  bool traces = true;  // If not, nothing walks back from a violation, and its path means nothing.
  // Coverage points. The search ends, incomplete, after the first level whose expansion reaches one of them.
  std::vector<uint32_t> stop_points;
  bool stops_at_doubt = false;  // Likewise after one with a state that may or may not be stuck.
  // It is a proof, of which only `safe` is read. A long one then ignores `max_depth`.
  bool any_order = false;
  // Once random runs beside it have a violation, whoever hosts both ends the search past this many states.
  uint64_t states_to_shorten = UINT64_MAX;
  uint32_t usual_depth = kUsualMaxDepth;
  // If it is not 0, this is a hunt: random runs of so much work, each up to the limit of depth, and no
  // search.
  uint64_t work_of_runs = 0;
  // It also ends as at `max_states` after a level that is wider than this, once it has five times as many.
  uint64_t max_width = UINT64_MAX;

  bool is_too_wide(uint64_t states, uint64_t width) const {
    return width > max_width && states / 5 > max_width;
  }
  uint32_t depth_limit() const { return max_depth.value_or(usual_depth); }
};

// A `max_depth` of 0 was not stated.
inline SearchLimits limits_of(uint64_t max_states, uint32_t max_depth) {
  return {max_states, max_depth == 0 ? std::nullopt : std::optional(max_depth)};
}

enum class Verdict : uint8_t { kSafe, kViolation, kIncomplete };

struct FoundViolation {
  ViolationKind kind = ViolationKind::kAssertion;
  uint32_t depth = 0;
  // The `depth` steps from the initial state. If a step fails, it is the last.
  std::vector<StepId> path;
  bool minimal = true;      // False if a search for `stuck` was undecided at a lesser depth.
  bool is_of_runs = false;  // Random runs met it, so it has its path even beside a proof.
};

struct SearchOutcome {
  Verdict verdict = Verdict::kIncomplete;
  Cause cause = Cause::kNone;
  std::string reason;  // That cause, as a sentence for the user.

  // These cover levels 0 to `depth`. Unless the search was stopped from outside or ran out of memory, they,
  // `violation` and `coverage` depend on the variant and the limits alone.
  uint64_t states = 0;
  uint32_t depth = 0;
  uint64_t digest = 0;
  std::vector<uint64_t> level_widths;

  std::optional<FoundViolation> violation;  // Set for kViolation.
  std::optional<uint32_t> undecided_depth;  // Of the first state that may or may not be stuck.

  uint64_t transitions = 0;       // A batch that was refused memory counts twice.
  std::vector<uint8_t> coverage;  // As Expander::coverage(), of the levels that were expanded.
  // Only after a violation or at `max_depth`: for each point of that, the first level that reached it.
  std::vector<uint32_t> first_levels;

  // Only a proof can be. It did not go by levels to its end, so it has no depth or widths. Unless it is safe,
  // all else here can depend on timing.
  bool unordered = false;

  uint64_t runs = 0;  // Of a hunt: those that met no violation.

  uint32_t parts = 1;  // How many independent parts were searched, each alone.
  std::vector<uint32_t>
      unknown_points;  // Not in `coverage`, though a run that the method left out may reach them.

  uint32_t recoveries = 0;  // The times that the search went back to a checkpoint, or to the start.
  uint32_t workers = 0;     // The most members that searched at once.
};

// A search that reaches a stop point in its last level has ended for another reason.
inline bool has_reached_stop(const SearchLimits& limits, const SearchOutcome& outcome) {
  return std::ranges::any_of(limits.stop_points, [&](uint32_t point) {
    return point < outcome.coverage.size() && outcome.coverage[point] != 0;
  });
}

}  // namespace ringcheck

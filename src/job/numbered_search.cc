// A state has no sequence numbers, so a search has every real run and some false ones. Its `safe` stands, and
// so does a trace that some numbers allow. No way out of a hang takes a stale packet, a copy, a discard or an
// old acknowledgement, so no such run hides one.
//
// Beside each state, this search keeps the bounds on the differences between the numbers that can still
// matter. It drops a step that contradicts them, and a state that it has seen with looser bounds. It forgets
// how far a difference passes 1, which keeps it finite and only adds runs. Only atomics can make such a run
// false, and it then starts again with a larger limit. Small steps keep each real run, since on a queue pair
// that is reset, no step that demands anything of the numbers is eager.
#include "job/numbered_search.h"

#include <fmt/format.h>

#include "reference/checker/checker.h"
#include "reference/merged/merged.h"

namespace ringcheck {
namespace {

constexpr uint64_t kStatesOfBeam = 100'000;

// The fast engine's random runs know no numbers, so these stand in for them.
ReferenceResult search_in_beams(const Semantics& semantics, uint32_t max_depth) {
  ReferenceOptions options;
  options.max_states = kStatesOfBeam;
  options.why_stop = [&](const ReferenceResult& so_far) {
    return so_far.depth < max_depth ? "" : "too deep";
  };
  options.numbered = true;
  ReferenceResult found;
  for (const uint32_t width : {4, 32, 256}) {
    options.beam = width;
    if (found.traces.empty()) found = check_reference(semantics, options);
  }
  return found;
}

}  // namespace

SearchOutcome outcome_of(const ReferenceResult& found) {
  return {.verdict = found.verdict == ReferenceResult::kSafe ? Verdict::kSafe
                     : found.traces.empty()                  ? Verdict::kIncomplete
                                                             : Verdict::kViolation,
          .cause = found.cause,
          .reason = found.reason,
          .states = found.states,
          .depth = static_cast<uint32_t>(found.depth),
          .digest = found.digest,
          .level_widths = found.levels,
          .transitions = found.transitions,
          .coverage = {found.coverage.begin(), found.coverage.end()},
          .workers = 1};
}

SearchOutcome search_numbered(const Program& program, Reductions reductions, const SearchLimits& limits) {
  const auto semantics = merged_semantics(program, reductions);
  Cause stopped_by = Cause::kNone;
  ReferenceOptions options;
  options.max_states = limits.max_states;
  options.numbered = true;
  options.why_stop = [&](const ReferenceResult& so_far) -> std::string {
    stopped_by = Cause::kStopPoint;
    if (has_reached_stop(limits, {.coverage = {so_far.coverage.begin(), so_far.coverage.end()}}))
      return "a default bound made a step wait";
    stopped_by = Cause::kDepthLimit;
    if (so_far.depth > limits.depth_limit())
      return fmt::format("the search passed its limit of depth {}", limits.depth_limit());
    return "";
  };
  const ReferenceResult found = check_reference(*semantics, options);
  SearchOutcome outcome = outcome_of(found);
  if (outcome.cause == Cause::kStopped) outcome.cause = stopped_by;
  outcome.undecided_depth = found.undecided_depth;
  const bool goes_deeper = found.traces.empty() && found.cause == Cause::kStateLimit;
  const ReferenceResult best = goes_deeper ? search_in_beams(*semantics, limits.depth_limit()) : found;
  if (!best.traces.empty()) {
    const auto depth = static_cast<uint32_t>(best.path.size());
    outcome.verdict = Verdict::kViolation;
    outcome.violation = {best.traces[0].violation.kind, depth, best.path,
                         !found.traces.empty() && depth <= outcome.undecided_depth.value_or(depth)};
  }
  return outcome;
}

}  // namespace ringcheck

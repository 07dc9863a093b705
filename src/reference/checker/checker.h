// The reference checker: a breadth-first search on one thread, over whole states, with no fingerprints.
//
// A violation of a state (`invariant`, `final`, `stuck`) at level d has depth d. A failing step out of level
// d has depth d + 1, and is reported only if no state of level d has a violation. An abort that is no
// violation has no successor.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/cause.h"
#include "reference/merged/semantics.h"
#include "reference/trace/trace.h"

namespace ringcheck {

struct ReferenceResult {
  enum Verdict : uint8_t { kSafe, kViolation, kIncomplete };
  Verdict verdict = kSafe;
  std::string reason;          // Why the search stopped short. With all_kinds, a violation can have one too.
  Cause cause = Cause::kNone;  // Of that reason.
  std::vector<uint64_t> levels;  // The new states of each level, 0 to `depth`. The last may be 0.
  uint64_t states = 0;           // Their sum.
  uint64_t depth = 0;
  uint64_t transitions = 0;
  uint64_t digest = 0;         // A sum of hashes of those states. It differs from the fast engine's.
  std::vector<bool> coverage;  // For each of Program::points.
  std::vector<Trace>
      traces;  // The least violation; with all_kinds the least of each kind, by depth then kind.
  std::vector<StepId> path;  // Of the first trace.
  // Of the first state that may or may not be stuck. A deeper trace may not be the shortest.
  std::optional<uint64_t> undecided_depth;
};

struct ReferenceOptions {
  uint64_t max_states = UINT64_MAX;  // Tested when a level closes, and a violation wins. Also bounds `stuck`.
  bool all_kinds = false;            // Go on past violations, to the end.
  std::function<void(const ReferenceResult&)> on_level;  // Told the counts so far.
  // Asked before each level is expanded. An answer that is not empty ends the search, and is its reason.
  std::function<std::string(const ReferenceResult&)> why_stop;
  bool numbered = false;       // Follow only the runs that sequence numbers allow.
  bool exact_numbers = false;  // Even at first, so that its coverage is real too. It may then never end.
  // Expand only so many states of each level, picked by their hashes. kSafe then proves nothing.
  uint32_t beam = UINT32_MAX;
  bool judges_states = true;  // If not, it finds only failing steps, and kSafe says that it saw all states.
};

// Every trace in the result has been replayed.
ReferenceResult check_reference(const Semantics& semantics, const ReferenceOptions& options = {});

}  // namespace ringcheck

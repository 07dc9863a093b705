// A run that ends in a violation, and its file. docs/traces.md describes the format.
//
// A trace holds literal steps, so replaying it needs nothing of the merges that found it. These functions
// keep no state, so any number of threads may call them.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/build_id.h"
#include "base/error.h"
#include "base/service_limits.h"
#include "reference/merged/semantics.h"

namespace ringcheck {

// Version 1 has no `build` or `fabric`, and means the first fabric. Only version 3 has `packed` and `cycle`.
inline constexpr int kTraceFormatVersion = 4;

// Whenever a trace that is being made has so many literal steps in `groups`, it packs them.
inline constexpr size_t kPackedSteps = 2'000'000;

struct Trace {
  Variant variant;
  std::vector<Step> opening;              // Before the search's first state.
  std::vector<std::vector<Step>> groups;  // The literal steps of each step of the search, after `packed`.
  std::vector<Step> closing;              // From the search's last state to the one that has the violation.
  std::vector<Step> cycle;                // For `starved`: from that state back to it. It is none of steps().
  Violation violation;
  std::string build{build_id()};  // That found it. A file of version 1 does not say, and this is empty.
  // As replay() gives it. Set only by make_trace(), which has replayed the trace; a large hang takes seconds.
  std::optional<std::vector<Step>> continuation;
  // It has been replayed before and is now only to be shown, so a large hang need not be confirmed again.
  bool confirmed = false;

  std::vector<std::string> packed;  // The first groups of a long run, as blocks of pack_groups().
  size_t packed_depth = 0;

  size_t depth() const { return packed_depth + groups.size(); }
  size_t literal_steps() const;
  std::vector<Step> steps() const;  // All parts, in order. Those of a packed trace can take gigabytes.

  // Calls `take` with each of those, for as long as it gives true, and says whether it always did.
  bool each_step(const std::function<bool(Step)>& take) const;
};

// A trace that is damaged, or does not end in its violation.
class ReplayError : public InputError {
 public:
  using InputError::InputError;
};

// The same trace always gives the same bytes.
std::string write_trace(const Trace& trace);

// Throws ReplayError if the text is not a trace of this format, or its checksum is wrong. Does not replay it.
Trace read_trace(std::string_view text);

// Likewise, for the file of a result.
inline Trace read_confirmed_trace(std::string_view text) {
  Trace trace = read_trace(text);
  trace.confirmed = true;
  return trace;
}

// The trace of a path from the initial state. For the violation of a step, the last StepId is the failing
// step. Throws ReplayError unless the path's literal steps replay to a violation of this kind.
Trace make_trace(const Semantics& semantics, std::span<const StepId> path, ViolationKind kind);

// The same, for a path that is given piece by piece, and so need not be held. For one thread.
class TraceMaker {
 public:
  explicit TraceMaker(const Semantics& semantics);

  // The steps that one step of the search stands for, or those that close the trace.
  void operator()(std::span<const StepId> steps, bool closes);
  Trace finish(ViolationKind kind);
  Trace without_violation() &&;

 private:
  const Semantics& semantics_;
  Trace trace_;
  State state_;
  bool running_ = true;
  size_t unpacked_steps_ = 0;
};

// The trace of a run that is given as literal steps, one to a group. Throws as make_trace() does.
Trace make_trace(const Program& program, std::span<const Step> steps, ViolationKind kind);

// Likewise for `starved`, with the cycle that follows them.
Trace make_trace(const Program& program, std::span<const Step> steps, std::vector<Step> cycle);

// Runs the steps on the literal fabric of `program`, which is build_program(trace.variant), and returns the
// violation that they end in. Throws ReplayError if a step is not enabled, if the run ends early, or if it
// does not end in a violation of the stated kind on the stated line. narrate() does this too. For `stuck`, it
// also gives the steps on to the hang itself, and for `starved` the cycle, which must close, be fair and lack
// a fair goal.
Violation replay(const Program& program, const Trace& trace, std::vector<Step>* continuation = nullptr);

}  // namespace ringcheck

// A good run: one that reaches a cover, or finishes. Random runs find it, and the reference checker confirms
// it. Thread-safe.
#pragma once

#include <optional>
#include <string>

#include "hunt/simulate.h"
#include "job/default_bounds.h"
#include "reference/trace/narration.h"

namespace ringcheck {

struct Aim {
  uint32_t point = kNone;  // Of Program::points.
  std::string phrase;      // "reaches the cover "resent"".
};

// With no name, a run is to finish, or to make progress if none can finish. Throws InputError if the variant
// has no such cover.
Aim aim_at(const Program& program, const std::optional<std::string>& cover);

// What a path that random runs gave for an aim turns out to be. It has at most one of these.
struct Witnessed {
  std::optional<Trace> trace;  // A good run, in literal steps, up to the one that reaches the aim.
  std::optional<ViolationKind> violation;  // That it meets, or that one which is done comes to rest in.
  Needs needs;                             // The default bounds that it, or its violation, rests on.
  bool may_hang = false;  // A short search found no way on from one of its states, and ruled none out.
};

// The path has small steps of `searched`, which is `written` with raised bounds.
Witnessed witness_of(const Program& written, const Program& searched, const Aim& aim,
                     std::span<const StepId> path);

// As JSON Lines.
std::string logged_events(const Program& program, const Trace& witness);

}  // namespace ringcheck

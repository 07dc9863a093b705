// A good run: one that reaches a cover, or finishes. Random runs find it, and the reference checker confirms
// it. Thread-safe.
#pragma once

#include <optional>
#include <string>

#include "hunt/simulate.h"
#include "reference/trace/narration.h"

namespace ringcheck {

struct Aim {
  uint32_t point = kNone;  // Of Program::points.
  std::string phrase;      // "reaches the cover "resent"".
};

// With no name, a run is to finish, or to make progress if none can finish. Throws InputError if the variant
// has no such cover.
Aim aim_at(const Program& program, const std::optional<std::string>& cover);

// The literal steps of a path that random runs of small steps gave for that aim, up to the one that reaches
// it. It has no violation. Nothing, if no sequence numbers allow it. Throws ReplayError if they do not reach
// it.
std::optional<Trace> witness_of(const Program& program, const Aim& aim, std::span<const StepId> path);

// As JSON Lines.
std::string logged_events(const Program& program, const Trace& witness);

}  // namespace ringcheck

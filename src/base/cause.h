#pragma once

#include <cstdint>

namespace ringcheck {

// Why a search, or a job, stopped short.
enum class Cause : uint8_t {
  kNone,
  kStopped,  // From outside.
  kStateLimit,
  kDepthLimit,
  kStopPoint,
  kNoRoom,      // In memory and on disk.
  kBadVariant,  // A step passed a limit of the language.
  kUnsound,     // A check of the search's own failed, which bad RAM can cause.
  kMaybeStuck,  // A state may or may not be stuck.
  // Only a job has the rest.
  kLeftOutRuns,   // Hardware has runs that the model lacks.
  kDefaultBound,  // One keeps making a step wait.
  kNoProof,       // For every length.
  kNoTrace,       // A violation was found, but its trace cannot be had.
  kRejected,      // The reference checker does not accept its path.
  kMissed,        // The search missed a violation that was found otherwise.
  kMaxTime,       // These three are as in base/time_limits.h.
  kFinishBy,
  kFirstTrace,
  kNotReached,    // It is a rung of a ladder, and the one below is not safe.
  kMaybeExcused,  // Only in results that 0.6.0 stored.
};

inline bool is_time_limit(Cause cause) { return cause == Cause::kMaxTime || cause == Cause::kFinishBy; }

}  // namespace ringcheck

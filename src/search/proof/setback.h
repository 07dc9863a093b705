#pragma once

#include <cstdint>
#include <string>

#include "search/outcome.h"

namespace ringcheck::search {

// Why a member of a proof has stopped for the rest of the epoch. Its parts throw this.
struct Setback {
  enum Kind : uint8_t { kAlarm, kNoRoom, kTooWide, kFailedCheck, kLostCheckpoint };

  Kind kind = kAlarm;
  std::string what;
};

// In no order, which violation, wait or limit comes first is a matter of timing, so all give this.
inline SearchOutcome alarm_outcome() {
  return {.cause = Cause::kStopPoint,
          .reason = "the proof met a violation, a wait or a limit",
          .unordered = true};
}

}  // namespace ringcheck::search

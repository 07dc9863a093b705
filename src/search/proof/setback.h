#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "search/outcome.h"

namespace ringcheck::search {

// Why a member of a proof has stopped for the rest of the epoch. Its parts throw this.
struct Setback {
  enum Kind : uint8_t { kAlarm, kNoRoom, kFailedCheck, kLostCheckpoint };

  Kind kind = kAlarm;
  std::string what;
  std::vector<uint32_t> stops = {};  // The stop points that an alarm has reached.
};

// By something other than the variant and its limits.
inline bool is_cut_short(const SearchOutcome& outcome) {
  return outcome.cause == Cause::kStopped || outcome.cause == Cause::kNoRoom ||
         outcome.cause == Cause::kUnsound || outcome.cause > Cause::kMaybeStuck;
}

inline std::vector<uint32_t> stops_in(const SearchLimits& limits, const std::vector<uint8_t>& coverage) {
  std::vector<uint32_t> stops;
  for (const uint32_t point : limits.stop_points) {
    if (point < coverage.size() && coverage[point] != 0) stops.push_back(point);
  }
  return stops;
}

// In no order, which violation, wait or limit comes first is a matter of timing, so all give this. Its
// coverage has only the stop points, which job/rules/alarms.cc may read.
inline SearchOutcome alarm_outcome(const std::vector<uint32_t>& stops = {}) {
  SearchOutcome alarm{.cause = Cause::kStopPoint,
                      .reason = "the proof met a violation, a wait or a limit",
                      .unordered = true};
  for (const uint32_t point : stops) {
    alarm.coverage.resize(std::max<size_t>(alarm.coverage.size(), point + 1));
    alarm.coverage[point] = 1;
  }
  return alarm;
}

}  // namespace ringcheck::search

// When a job is to end without waiting for its search. Such an end depends on the machines, so it is no part
// of what the job is, and its result is never reused. Thread-safe.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string_view>

#include "base/cause.h"

namespace ringcheck {

inline constexpr int64_t kLongestMaxTimeMs = int64_t{366} * 86'400'000;
// A job whose time is up gets this much more, to find out what made it large.
inline constexpr int64_t kExplainingMs = 60'000;

// What each of so many jobs that share one `max_time` gets, whatever the others spend.
inline int64_t assured_ms(int64_t max_ms, uint64_t sharers) {
  constexpr int64_t kAssuredPart = 4;  // Of the limit, for all of them together.
  return std::max<int64_t>(max_ms / kAssuredPart / static_cast<int64_t>(std::max<uint64_t>(sharers, 1)), 1);
}

inline bool names_a_trace(std::string_view word) {
  return word == "first" || word == "short" || word == "shortest";
}

// How long the replay of a violation may take, and the limit that says so.
struct Overtime {
  int64_t ms = 0;
  Cause limit = Cause::kNone;
};

struct TimeLimits {
  int64_t max_ms = 0;        // Of its WorkTime; 0 for no limit.
  int64_t finish_by_ms = 0;  // In Unix time; likewise.
  bool first_trace = false;  // Any trace will do.
  int64_t spent_ms = 0;      // Of `max_ms`, by the rungs below it.
  // The search for a shorter trace has no limit of its own. That limit is counted, so unlike the rest, this
  // is part of what the job is.
  bool shortest_trace = false;

  void ask_for_trace(std::string_view which) {
    first_trace = which == "first";
    shortest_trace = which == "shortest";
  }
  const char* trace_asked() const { return first_trace ? "first" : shortest_trace ? "shortest" : "short"; }

  // The limit that a job has reached, or kNone.
  Cause reached(int64_t elapsed_ms, int64_t unix_ms, bool has_trace) const {
    if (first_trace && has_trace) return Cause::kFirstTrace;
    if (max_ms > 0 && spent_ms + elapsed_ms >= max_ms) return Cause::kMaxTime;
    return finish_by_ms > 0 && unix_ms >= finish_by_ms ? Cause::kFinishBy : Cause::kNone;
  }

  // Until the nearer limit, if it has any and keeps its workers.
  std::optional<int64_t> left_ms(int64_t elapsed_ms, int64_t unix_ms) const {
    if (max_ms == 0 && finish_by_ms == 0) return {};
    return std::max<int64_t>(0, std::min(max_ms > 0 ? max_ms - spent_ms - elapsed_ms : INT64_MAX,
                                         finish_by_ms > 0 ? finish_by_ms - unix_ms : INT64_MAX));
  }

  // A find is worth a little more than the time that is left.
  std::optional<Overtime> for_replay(int64_t elapsed_ms, int64_t unix_ms) const {
    constexpr int64_t kLeastMs = 3'000;
    const std::optional<int64_t> left = left_ms(elapsed_ms, unix_ms);
    if (!left) return {};
    return Overtime{*left + (max_ms > 0 ? std::clamp(max_ms, kLeastMs, kExplainingMs) : kExplainingMs),
                    reached(elapsed_ms + *left, unix_ms + *left, false)};
  }
};

}  // namespace ringcheck

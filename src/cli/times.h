// Durations and times of day as users write them. Thread-safe.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace ringcheck::cli {

inline constexpr const char* kDurationForms = "a time over 0 and up to a year, as 90s, 30m or 1.5h";

// In milliseconds. A bare number is of seconds.
std::optional<int64_t> parse_duration(const std::string& text);

// The Unix time, in milliseconds, of "2027-01-31 07:00" or of the next "07:00", in this machine's zone.
std::optional<int64_t> parse_clock_time(const std::string& text, int64_t now_ms);

}  // namespace ringcheck::cli

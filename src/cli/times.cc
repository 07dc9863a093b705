#include "cli/times.h"

#include <fmt/chrono.h>

#include <charconv>
#include <cmath>
#include <ctime>
#include <map>

#include "base/time_limits.h"
#include "report/night.h"

namespace ringcheck::cli {

std::optional<int64_t> parse_duration(const std::string& text) {
  static const std::map<std::string_view, double> kUnitMs = {{"", 1e3}, {"s", 1e3}, {"m", 6e4}, {"h", 3.6e6}};
  double number = 0;
  const char* end = text.data() + text.size();
  const auto [stop, error] = std::from_chars(text.data(), end, number);
  const auto unit = kUnitMs.find({stop, end});
  if (error != std::errc() || unit == kUnitMs.end()) return {};
  const double ms = std::ceil(number * unit->second);
  if (ms > 0 && ms <= kLongestMaxTimeMs) return static_cast<int64_t>(ms);
  return {};
}

std::optional<int64_t> parse_clock_time(const std::string& text, int64_t now_ms) {
  std::tm time = fmt::localtime(static_cast<std::time_t>(now_ms / 1000));
  const size_t gap = text.find_first_of(" T");
  const bool has_date = gap != std::string::npos && is_date(text.substr(0, gap));
  const std::string form = has_date ? fmt::format("%Y-%m-%d{}%H:%M", text[gap]) : "%H:%M";
  if (strptime(text.c_str(), form.c_str(), &time) != text.data() + text.size()) return {};
  time.tm_sec = 0;
  time.tm_isdst = -1;
  const auto days_later = [&](int days) {
    std::tm later = time;
    later.tm_mday += days;
    return int64_t{1000} * std::mktime(&later);
  };
  return days_later(has_date || days_later(0) > now_ms ? 0 : 1);
}

}  // namespace ringcheck::cli

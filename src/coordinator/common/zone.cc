#include "coordinator/common/zone.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <atomic>

namespace ringcheck::coordinator {
namespace {

std::atomic<int> ahead_of_own_zone_s = 0;

}  // namespace

int own_utc_offset_s() { return static_cast<int>(fmt::localtime(std::time(nullptr)).tm_gmtoff); }

void agree_on_zone(std::vector<int> utc_offsets_s) {
  std::erase(utc_offsets_s, kNoUtcOffset);
  if (utc_offsets_s.size() > 2) std::ranges::sort(utc_offsets_s);
  ahead_of_own_zone_s = utc_offsets_s.at((utc_offsets_s.size() - 1) / 2) - own_utc_offset_s();
}

std::tm time_in_zone(int64_t unix_ms) {
  return fmt::localtime(static_cast<std::time_t>(unix_ms / 1000 + ahead_of_own_zone_s));
}

}  // namespace ringcheck::coordinator

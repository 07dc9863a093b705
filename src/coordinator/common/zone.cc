#include "coordinator/common/zone.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <mutex>

#include "coordinator/common/newest_night.h"

namespace ringcheck::coordinator {
namespace {

std::mutex mutex;
std::vector<int> known_offsets_s;
int recorded_offset_s = kNoUtcOffset;

// Of two, the lower, unless a new job could then get an earlier night than the last. There must be one.
int middle_of(std::vector<int> offsets_s) {
  std::ranges::sort(offsets_s);
  if (offsets_s.size() == 2 && is_behind_newest_night(offsets_s[0])) return offsets_s[1];
  return offsets_s.at((offsets_s.size() - 1) / 2);
}

int ahead_of_own_zone_s() {
  const std::lock_guard lock(mutex);
  std::vector<int> offsets_s = known_offsets_s;
  if (offsets_s.empty()) return 0;
  if (recorded_offset_s != kNoUtcOffset) offsets_s.resize(3, recorded_offset_s);
  return middle_of(offsets_s) - own_utc_offset_s();
}

}  // namespace

int own_utc_offset_s() { return static_cast<int>(fmt::localtime(std::time(nullptr)).tm_gmtoff); }

void agree_on_zone(std::vector<int> utc_offsets_s) {
  std::erase(utc_offsets_s, kNoUtcOffset);
  const std::lock_guard lock(mutex);
  known_offsets_s = std::move(utc_offsets_s);
}

int agreed_utc_offset_s() {
  const std::lock_guard lock(mutex);
  const size_t known = known_offsets_s.size();
  const bool is_certain = known > 2 || (known == 2 && known_offsets_s[0] == known_offsets_s[1]);
  return is_certain ? middle_of(known_offsets_s) : kNoUtcOffset;
}

void note_recorded_zone(int utc_offset_s) {
  const std::lock_guard lock(mutex);
  if (utc_offset_s != kNoUtcOffset) recorded_offset_s = utc_offset_s;
}

std::tm time_in_zone(int64_t unix_ms) {
  return fmt::localtime(static_cast<std::time_t>(unix_ms / 1000 + ahead_of_own_zone_s()));
}

}  // namespace ringcheck::coordinator

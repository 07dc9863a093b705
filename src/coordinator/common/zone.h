// The time zone in which nights are counted. Like the machine's, it is a setting of the whole process.
// Thread-safe.
#pragma once

#include <cstdint>
#include <ctime>
#include <vector>

namespace ringcheck::coordinator {

inline constexpr int kNoUtcOffset = INT32_MAX;

// Of this machine, now.
int own_utc_offset_s();

// From now on the zone is the middle one of these coordinators', so all of them count alike. Of two, it is
// the first one's. At least one must be known.
void agree_on_zone(std::vector<int> utc_offsets_s);

// In the machine's own zone, until that is called.
std::tm time_in_zone(int64_t unix_ms);

}  // namespace ringcheck::coordinator

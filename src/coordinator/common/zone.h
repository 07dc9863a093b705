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

// From now on the zone is the middle one of these three coordinators', so all of them count alike. The
// recorded zone stands in for one that is kNoUtcOffset, which leaves the middle where it was.
void agree_on_zone(std::vector<int> utc_offsets_s);

// That middle, if it rests on nothing unknown, and else kNoUtcOffset. It is what the job log records.
int agreed_utc_offset_s();

// Takes what an entry of the job log records. It ignores kNoUtcOffset.
void note_recorded_zone(int utc_offset_s);

// In the machine's own zone, until agree_on_zone() is called.
std::tm time_in_zone(int64_t unix_ms);

}  // namespace ringcheck::coordinator

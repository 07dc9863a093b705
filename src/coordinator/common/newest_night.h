// What the night of the newest job tells of the zone in which it was counted. A log of 0.5.0 says no more of
// that zone. Thread-safe.
#pragma once

#include <cstdint>
#include <string>

namespace ringcheck::coordinator {

void note_newest_night(int64_t submitted_ms, const std::string& night);

// Whether that zone would have given the job an earlier night.
bool is_behind_newest_night(int utc_offset_s);

}  // namespace ringcheck::coordinator

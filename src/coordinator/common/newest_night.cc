#include "coordinator/common/newest_night.h"

#include <atomic>
#include <ctime>

namespace ringcheck::coordinator {
namespace {

std::atomic<int64_t> least_offset_s = INT64_MIN;

}  // namespace

void note_newest_night(int64_t submitted_ms, const std::string& night) {
  std::tm noon{};
  noon.tm_hour = 12;
  const bool is_date = strptime(night.c_str(), "%Y-%m-%d", &noon) != nullptr;
  least_offset_s = is_date ? timegm(&noon) - submitted_ms / 1000 : INT64_MIN;
}

bool is_behind_newest_night(int utc_offset_s) { return utc_offset_s < least_offset_s; }

}  // namespace ringcheck::coordinator

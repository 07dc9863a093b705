#include "base/activity.h"

#include <fmt/format.h>

namespace ringcheck {

ActivityTimes& ActivityTimes::operator+=(const ActivityTimes& other) {
  for (size_t activity = 0; activity < us.size(); ++activity) us[activity] += other.us[activity];
  return *this;
}

std::string ActivityTimes::summary() const {
  std::string text = "spent, in ms:";
  for (size_t activity = 0; activity < us.size(); ++activity)
    text += fmt::format("{} {} {}", activity == 0 ? "" : ",", kActivityNames[activity], us[activity] / 1000);
  return text;
}

}  // namespace ringcheck

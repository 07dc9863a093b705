// Where a member's time on the clock has gone. Not thread-safe.
#pragma once

#include <cstdint>

#include "base/activity.h"

namespace ringcheck::search {

using ringcheck::Activity;

class TimeAccount {
 public:
  // Puts the time since the last call down to `activity`.
  void charge(Activity activity, uint64_t now_us) {
    if (last_us_ != 0) spent_[activity] += now_us - last_us_;
    last_us_ = now_us;
  }
  void skip_to(uint64_t now_us) { last_us_ = now_us; }
  const ActivityTimes& spent() const { return spent_; }

 private:
  ActivityTimes spent_;
  uint64_t last_us_ = 0;
};

}  // namespace ringcheck::search

// Calls off a search on this machine, at an interrupt or a limit on time. Thread-safe.
#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "base/cause.h"

namespace ringcheck::cli {

class SearchAlarm {
 public:
  // Asks `due` at once, and then on a thread of its own, until that gives a cause.
  explicit SearchAlarm(std::function<Cause()> due);

  // Three views of whether it has gone off.
  Cause cause() const { return cause_; }
  const std::atomic<bool>& flag() const { return flag_; }
  std::stop_token token() const { return stop_.get_token(); }

 private:
  bool goes_off();

  const std::function<Cause()> due_;
  std::atomic<Cause> cause_ = Cause::kNone;
  std::atomic<bool> flag_ = false;
  std::stop_source stop_;
  std::jthread thread_;
};

}  // namespace ringcheck::cli

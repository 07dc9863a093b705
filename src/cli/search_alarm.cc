#include "cli/search_alarm.h"

#include <utility>

#include "coordinator/common/clock.h"

namespace ringcheck::cli {
namespace {

constexpr auto kAlarmPollTime = std::chrono::milliseconds(10);

}  // namespace

SearchAlarm::SearchAlarm(std::function<Cause()> due) : due_(std::move(due)) {
  if (goes_off()) return;
  thread_ = std::jthread([this](const std::stop_token& stop) {
    while (coordinator::rest(stop, kAlarmPollTime) && !goes_off()) {
    }
  });
}

bool SearchAlarm::goes_off() {
  cause_ = due_();
  if (cause_ == Cause::kNone) return false;
  flag_ = true;
  stop_.request_stop();
  return true;
}

}  // namespace ringcheck::cli

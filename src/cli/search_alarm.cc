#include "cli/search_alarm.h"

#include <utility>

#include "cli/terminal.h"
#include "coordinator/common/clock.h"

namespace ringcheck::cli {
namespace {

constexpr auto kAlarmPollTime = std::chrono::milliseconds(10);
constexpr double kLongestTurnS = 0.015;

}  // namespace

SearchAlarm::SearchAlarm(std::atomic<double>& paused_s, std::function<Cause()> due) : due_(std::move(due)) {
  if (goes_off()) return;
  thread_ = std::jthread([this, &paused_s](const std::stop_token& stop) {
    for (Stopwatch turn; coordinator::rest(stop, kAlarmPollTime);) {
      if (const double seconds = std::exchange(turn, {}).seconds(); seconds > kLongestTurnS)
        paused_s += seconds - kLongestTurnS;
      if (goes_off()) return;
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

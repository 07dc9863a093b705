// What both engines ask of a program with timers or armed queues. Their state is a row of *signals*: small
// numbers that start at 0, and that a crash of their host clears.
#pragma once

#include <algorithm>
#include <vector>

#include "language/program.h"

namespace ringcheck {

// Signal i is timer i's. While it runs, it has this bit, and that of each longer timer that it holds back.
inline constexpr int64_t kTimerRuns = 1;
constexpr int64_t holding_back(uint32_t longer) { return int64_t{2} << longer; }
inline bool has_left(const Instruction& at, uint32_t timer) { return (at.left_timers >> timer & 1U) != 0; }

// The values of ArmedQueue::event, besides 0. An `arm` that waits in a store buffer hides the first from
// other threads.
inline constexpr int64_t kNewEvent = 1;
inline constexpr int64_t kEventBeforeArm = 2;

// Null if no thread arms the queue.
inline const ArmedQueue* armed_queue_of(const Program& program, EndId end, bool of_notices) {
  const auto found = std::ranges::find_if(program.armed_queues, [&](const ArmedQueue& queue) {
    return queue.of_notices == of_notices && std::ranges::count(queue.ends, end) != 0;
  });
  return found == program.armed_queues.end() ? nullptr : &*found;
}

struct SignalPlace {
  uint32_t host = 0;
  int64_t most = 0;
};

inline std::vector<SignalPlace> signals_of(const Program& program) {
  std::vector<SignalPlace> signals;
  for (uint32_t id = 0; id < program.timers.size(); ++id) {
    signals.push_back({program.timers[id].host, kTimerRuns});
    for (const uint32_t shorter : program.timers[id].outlasts) signals[shorter].most |= holding_back(id);
  }
  for (const ArmedQueue& queue : program.armed_queues) {
    const uint32_t host = program.host_of(queue.ends[0]);
    signals.push_back({host, queue.is_shared ? kEventBeforeArm : kNewEvent});
    for (const EndId end : queue.ends) {
      const int64_t entries =
          queue.of_notices ? program.notice_places(end) : program.queue_pair_of(end).depth;
      signals.push_back({host, entries + 1});
    }
    signals.push_back({host, queue.is_shared ? program.stores : 0});
    signals.push_back({host, queue.is_shared ? std::ssize(program.threads) - 1 : 0});
  }
  return signals;
}

}  // namespace ringcheck

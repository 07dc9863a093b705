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

// See passes/clock.cc. A clock that has not ended rests at an instruction whose `number` is its timer.
inline bool has_clock(const Program& program) {
  return std::ranges::any_of(program.threads, &Thread::is_clock);
}
inline bool is_early_end(const Instruction& at) { return at.code == Code::kAbort || at.code == Code::kCut; }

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

// The one behind those of the timers and the queues.
inline uint32_t first_lag(const Program& program) {
  if (program.armed_queues.empty()) return program.timers.size();
  return program.armed_queues.back().due_at(program.armed_queues.back().ends.back()) + 1;
}

// `start`, `stop` and `arm` are no fences. They act at once, but show to other threads only behind the stores
// that were buffered then. A *lag* counts those. Each thread has one for each timer, then one for each queue,
// and then a release_lag_of() each timer.
inline uint32_t lag_of(const Program& program, uint32_t thread, uint32_t timer) {
  return first_lag(program) + thread * (2 * program.timers.size() + program.armed_queues.size()) + timer;
}
// That of the call with which the thread ceased to hold the longer timer back.
inline uint32_t release_lag_of(const Program& program, uint32_t thread, uint32_t longer) {
  return lag_of(program, thread, program.timers.size() + program.armed_queues.size() + longer);
}
inline uint32_t lag_of(const Program& program, uint32_t thread, const ArmedQueue& queue) {
  return lag_of(program, thread, program.timers.size() + (&queue - program.armed_queues.data()));
}

inline bool outlasts(const Program& program, uint32_t longer, uint32_t shorter) {
  return std::ranges::count(program.timers[longer].outlasts, shorter) != 0;
}

// The lags of a timer or a queue that can be above 0, but for one thread's.
std::vector<uint32_t> lags_of(const Program& program, const auto& subject, uint32_t except = kNone) {
  std::vector<uint32_t> lags;
  for (uint32_t thread = 0; thread < program.threads.size(); ++thread) {
    if (thread != except && program.threads[thread].buffers_signals)
      lags.push_back(lag_of(program, thread, subject));
  }
  return lags;
}

// Those that keep the thread from seeing the timer expire. No store buffer is as slow as the margin of
// `outlasts`.
inline std::vector<uint32_t> lags_before_expiry(const Program& program, uint32_t thread, uint32_t timer) {
  const bool is_longer = !program.timers[timer].outlasts.empty();
  std::vector<uint32_t> lags = lags_of(program, timer, is_longer ? kNone : thread);
  for (uint32_t other = 0; is_longer && other < program.threads.size(); ++other) {
    if (other != thread) lags.push_back(release_lag_of(program, other, timer));
  }
  return lags;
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
  }
  for (const Thread& thread : program.threads) {
    const auto add_lag = [&](bool can_lag) {
      signals.push_back({thread.host, thread.buffers_signals && can_lag ? program.stores : 0});
    };
    for (const DeclaredTimer& timer : program.timers) add_lag(timer.host == thread.host);
    for (const ArmedQueue& queue : program.armed_queues)
      add_lag(queue.is_shared && program.host_of(queue.ends[0]) == thread.host);
    const auto is_here = [&](uint32_t timer) { return program.timers[timer].host == thread.host; };
    for (const DeclaredTimer& timer : program.timers) add_lag(std::ranges::any_of(timer.outlasts, is_here));
  }
  return signals;
}

}  // namespace ringcheck

// Time as the coordinator uses it. Only what users see, and the age of a token, come from the wall clock.
#pragma once

#include <chrono>
#include <condition_variable>
#include <mutex>
#include <stop_token>

namespace ringcheck::coordinator {

using Clock = std::chrono::steady_clock;
using Duration = std::chrono::milliseconds;
using namespace std::chrono_literals;

inline int64_t unix_time_ms() {
  return std::chrono::duration_cast<Duration>(std::chrono::system_clock::now().time_since_epoch()).count();
}

// A time as the API gives it.
inline double api_time(int64_t time_ms) { return static_cast<double>(time_ms) / 1000; }

// Sleeps, unless a stop is requested first. True if the caller should go on.
inline bool rest(const std::stop_token& stop, Duration duration) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, duration, [] { return false; });
  return !stop.stop_requested();
}

}  // namespace ringcheck::coordinator

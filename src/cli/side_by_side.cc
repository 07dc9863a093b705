#include "cli/side_by_side.h"

#include <algorithm>
#include <future>
#include <list>

#include "base/memory_limit.h"
#include "cli/interrupt.h"
#include "cli/terminal.h"
#include "language/frontend.h"

namespace ringcheck::cli {
namespace {

// Each lane has ample memory for what one thread can search in its time, and for its children.
constexpr double kAttemptSeconds = 1;
constexpr uint64_t kLaneBytes = uint64_t{512} << 20;
constexpr auto kLanePollTime = std::chrono::milliseconds(2);

struct Running {
  Stopwatch watch;
  std::stop_source stop;
  std::future<void> ended;
};

void make_attempt(Attempt& attempt, const std::stop_token& stop) {
  if (attempt.variant == nullptr) return;
  try {
    attempt.result = check_aside(build_program(*attempt.variant), attempt.options, stop);
  } catch (const std::exception&) {
    attempt.result.reset();  // The search in earnest will meet the same error, and report it.
  }
}

}  // namespace

uint64_t lanes_for(const CheckOptions& options) {
  if (options.engine() != Engine::kFast) return 1;
  return std::clamp<uint64_t>(memory_limit_bytes() / kLaneBytes, 1, options.workers);
}

void attempt_side_by_side(std::vector<Attempt>& attempts, uint64_t lanes) {
  const std::atomic<bool>& interrupted = catch_interrupts();
  std::list<Running> running;
  auto next = attempts.begin();
  do {
    for (; next != attempts.end() && running.size() < lanes && !interrupted; ++next) {
      Running& begun = running.emplace_back();
      begun.ended = std::async(std::launch::async, make_attempt, std::ref(*next), begun.stop.get_token());
    }
    std::this_thread::sleep_for(kLanePollTime);
    for (Running& each : running) {
      if (interrupted || each.watch.seconds() > kAttemptSeconds) each.stop.request_stop();
    }
    running.remove_if([](const Running& each) {
      return each.ended.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
    });
  } while (!running.empty() || (next != attempts.end() && !interrupted));
}

}  // namespace ringcheck::cli

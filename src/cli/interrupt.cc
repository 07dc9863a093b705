#include "cli/interrupt.h"

#include <chrono>
#include <condition_variable>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <mutex>

namespace ringcheck::cli {
namespace {

constexpr auto kPollTime = std::chrono::milliseconds(50);
constexpr auto kGraceTime = std::chrono::milliseconds(700);

std::atomic<bool> interrupted = false;
std::atomic<time_t> first_interrupt_s = 0;

// timeout(1) signals both the process and its group, so two signals at once count as one.
void on_interrupt(int number) {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC, &now);
  if (!interrupted.exchange(true)) {
    first_interrupt_s = now.tv_sec;
  } else if (first_interrupt_s != 0 && now.tv_sec > first_interrupt_s + 1) {
    std::signal(number, SIG_DFL);
    std::raise(number);
  }
}

}  // namespace

const std::atomic<bool>& catch_interrupts() {
  struct sigaction action{};
  action.sa_handler = on_interrupt;
  action.sa_flags = SA_RESTART;
  sigaction(SIGINT, &action, nullptr);
  sigaction(SIGTERM, &action, nullptr);
  return interrupted;
}

InterruptDeadline::InterruptDeadline(std::function<ExitStatus()> report)
    : thread_([report = std::move(report)](const std::stop_token& stop) {
        std::mutex mutex;
        std::condition_variable_any never;
        std::unique_lock lock(mutex);
        for (bool late = false; !late && !stop.stop_requested();) {
          late = interrupted;
          never.wait_for(lock, stop, late ? kGraceTime : kPollTime, [] { return false; });
        }
        if (stop.stop_requested()) return;
        const ExitStatus status = report();
        std::fflush(nullptr);
        std::_Exit(static_cast<int>(status));
      }) {
  catch_interrupts();
}

}  // namespace ringcheck::cli

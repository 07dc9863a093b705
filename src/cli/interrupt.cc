#include "cli/interrupt.h"

#include <csignal>
#include <ctime>

namespace ringcheck::cli {
namespace {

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

}  // namespace ringcheck::cli

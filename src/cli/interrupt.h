// Lets a search end honestly on Ctrl-C.
#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "cli/exit_status.h"

namespace ringcheck::cli {

inline constexpr const char* kInterruptedReason = "the search was interrupted";

// From now on SIGINT and SIGTERM set the flag. One that comes two seconds or more after the first ends the
// process.
const std::atomic<bool>& catch_interrupts();

// Some work never looks at the flag, such as compiling, or a step with millions of choices. If this still
// exists a second after an interrupt, it calls `report` on a thread of its own, and ends the process with the
// status that that gives.
class InterruptDeadline {
 public:
  explicit InterruptDeadline(std::function<ExitStatus()> report);

 private:
  std::jthread thread_;
};

}  // namespace ringcheck::cli

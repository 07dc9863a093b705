// Lets a search end honestly on Ctrl-C.
#pragma once

#include <atomic>

namespace ringcheck::cli {

inline constexpr const char* kInterruptedReason = "the search was interrupted";

// From now on SIGINT and SIGTERM set the flag. One that comes two seconds or more after the first ends the
// process.
const std::atomic<bool>& catch_interrupts();

}  // namespace ringcheck::cli

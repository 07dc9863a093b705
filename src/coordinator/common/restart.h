// A coordinator's index never goes back, so one whose job log has lost what it knew must start afresh.
#pragma once

#include <csignal>
#include <string_view>

namespace ringcheck::coordinator {

inline constexpr int kRestartSignal = SIGUSR1;

// Sends that signal to this process, whose main thread waits for it. It returns at once. Thread-safe.
void ask_for_restart(std::string_view why);

// Replaces this process by a new one with the same id and arguments.
[[noreturn]] void restart_process();

}  // namespace ringcheck::coordinator

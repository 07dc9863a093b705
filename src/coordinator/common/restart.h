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

// Call it before any file is opened or thread started. Asio's sockets outlive a restart, with nobody to serve
// them. Only the new process can close them all, since the old one's threads make more until its very end.
void close_files_of_last_process();

}  // namespace ringcheck::coordinator

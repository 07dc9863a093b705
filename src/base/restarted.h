// A process that replaces itself by a new one sets this variable, and the new one closes what it inherits.
#pragma once

#include <unistd.h>

#include <cstdlib>

namespace ringcheck {

inline constexpr const char* kRestartedSetting = "RINGCHECK_RESTARTED=1";

// Call it before any file is opened or thread started. Asio's sockets outlive a restart, with nobody to serve
// them. Only the new process can close them all, since the old one's threads make more until its very end.
inline void close_files_of_last_process() {
  constexpr const char* kVariable = "RINGCHECK_RESTARTED";
  if (std::getenv(kVariable) == nullptr) return;
  unsetenv(kVariable);
  closefrom(STDERR_FILENO + 1);
}

}  // namespace ringcheck

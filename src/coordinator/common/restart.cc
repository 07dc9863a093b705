#include "coordinator/common/restart.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <string>
#include <vector>

#include "base/error.h"

namespace ringcheck::coordinator {

void ask_for_restart(std::string_view why) {
  spdlog::warn("{}, so this coordinator starts afresh", why);
  kill(getpid(), kRestartSignal);
}

void restart_process() {
  std::vector<std::string> words;
  std::ifstream command_line("/proc/self/cmdline");
  for (std::string word; std::getline(command_line, word, '\0');) words.push_back(word);
  std::vector<char*> arguments(words.size() + 1);
  for (size_t i = 0; i < words.size(); ++i) arguments[i] = words[i].data();
  // Asio's sockets would stay open, and keep the ports.
  for (const auto& open_file : std::filesystem::directory_iterator("/proc/self/fd")) {
    if (const int file = std::stoi(open_file.path().filename()); file > STDERR_FILENO)
      fcntl(file, F_SETFD, FD_CLOEXEC);
  }
  execv("/proc/self/exe", arguments.data());
  die("this coordinator cannot start itself afresh; start it again");
}

}  // namespace ringcheck::coordinator

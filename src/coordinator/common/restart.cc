#include "coordinator/common/restart.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cstdlib>
#include <fstream>
#include <string>
#include <vector>

#include "base/error.h"

namespace ringcheck::coordinator {
namespace {

constexpr const char* kRestartedVariable = "RINGCHECK_RESTARTED";

}  // namespace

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
  std::string setting = std::string(kRestartedVariable) + "=1";
  std::vector<char*> environment = {setting.data()};
  for (char** entry = environ; *entry != nullptr; ++entry) environment.push_back(*entry);
  environment.push_back(nullptr);
  execve("/proc/self/exe", arguments.data(), environment.data());
  die("this coordinator cannot start itself afresh; start it again");
}

void close_files_of_last_process() {
  if (std::getenv(kRestartedVariable) == nullptr) return;
  unsetenv(kRestartedVariable);
  closefrom(STDERR_FILENO + 1);
}

}  // namespace ringcheck::coordinator

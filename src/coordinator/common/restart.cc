#include "coordinator/common/restart.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <fstream>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/restarted.h"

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
  std::string setting = kRestartedSetting;
  std::vector<char*> environment = {setting.data()};
  for (char** entry = environ; *entry != nullptr; ++entry) environment.push_back(*entry);
  environment.push_back(nullptr);
  execve("/proc/self/exe", arguments.data(), environment.data());
  die("this coordinator cannot start itself afresh; start it again");
}

}  // namespace ringcheck::coordinator

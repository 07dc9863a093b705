#include "worker/self_restart.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>
#include <string_view>
#include <utility>

#include "base/restarted.h"

namespace ringcheck::fleet {
namespace {

constexpr std::string_view kVariable = "RINGCHECK_CRASHED_IN";

// Made beforehand, because a signal handler may not allocate.
struct Restart {
  std::vector<std::string> words;
  std::vector<char*> arguments;
  std::vector<char*> environment;
  std::array<char, 64> setting{};
  std::string restarted = kRestartedSetting;
  std::array<char, 1 << 16> stack{};
  std::atomic_flag begun;
};
Restart* restart = nullptr;

thread_local std::optional<JobId> running_job;

void restart_process(std::optional<JobId> job, std::string_view message) {
  while (restart->begun.test_and_set()) pause();
  if (job) std::to_chars(restart->setting.begin() + kVariable.size() + 1, restart->setting.end() - 1, *job);
  std::ignore = write(STDERR_FILENO, message.data(), message.size());
  execve("/proc/self/exe", restart->arguments.data(), restart->environment.data());
}

void on_fault(int signal) {
  if (running_job)
    restart_process(running_job, "ringcheck: a job crashed this worker, which starts afresh\n");
  std::ignore = raise(signal);
}

}  // namespace

std::vector<JobId> restart_after_crashes() {
  std::vector<JobId> crashed_in;
  if (const char* named = std::getenv(std::string(kVariable).c_str())) {
    if (*named != '\0') crashed_in.push_back(std::strtoull(named, nullptr, 10));
    unsetenv(std::string(kVariable).c_str());
  }
  static Restart prepared;
  std::ifstream command_line("/proc/self/cmdline");
  for (std::string word; std::getline(command_line, word, '\0');) prepared.words.push_back(word);
  for (std::string& word : prepared.words) prepared.arguments.push_back(word.data());
  prepared.arguments.push_back(nullptr);
  for (char** entry = environ; *entry != nullptr; ++entry) prepared.environment.push_back(*entry);
  prepared.setting[kVariable.copy(prepared.setting.data(), kVariable.size())] = '=';
  prepared.environment.insert(prepared.environment.end(),
                              {prepared.setting.data(), prepared.restarted.data(), nullptr});
  restart = &prepared;

  const stack_t stack{.ss_sp = prepared.stack.data(), .ss_size = prepared.stack.size()};
  sigaltstack(&stack, nullptr);
  struct sigaction action{};
  action.sa_handler = on_fault;
  action.sa_flags = SA_ONSTACK | SA_NODEFER | SA_RESETHAND;
  for (const int signal : {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGABRT, SIGTRAP})
    sigaction(signal, &action, nullptr);
  return crashed_in;
}

void name_running_job(std::optional<JobId> job) { running_job = job; }

HangWatch::HangWatch()
    : call_path_("/proc/" + std::filesystem::read_symlink("/proc/thread-self").string() + "/syscall") {}

void HangWatch::enter(std::optional<JobId> job) {
  running_job = job;
  job_.store(job.value_or(0), std::memory_order_relaxed);
  inside_.store(job.has_value(), std::memory_order_relaxed);
  calls_.fetch_add(1, std::memory_order_relaxed);
}

// Counting checks leaves out the time that the process was paused.
void HangWatch::start(uint32_t limit_s) {
  watcher_ = std::jthread([this, limit_s](const std::stop_token& stop) {
    prctl(PR_SET_NAME, "hang-watch");
    for (; !stop.stop_requested(); sleep(1)) {
      const Hang hang = check();
      if (hang.seconds < limit_s) continue;
      restart_process(hang.job, "ringcheck: this worker hung, and starts afresh\n");
      std::abort();
    }
  });
}

HangWatch::Hang HangWatch::check() {
  const uint64_t calls = calls_;
  const bool is_stuck = std::exchange(checked_calls_, calls) == calls;
  stuck_s_ = is_stuck ? stuck_s_ + 1 : 0;
  const bool waits = is_stuck && waits_for_machine();
  waited_s_ = is_stuck ? waited_s_ + (waits ? 1 : 0) : 0;
  stalled_s_ = waits ? stalled_s_ + 1 : 0;
  return {stuck_s_, inside_ && 2 * waited_s_ <= stuck_s_ ? std::optional(job_.load()) : std::nullopt};
}

// A job hangs by running on, or by waiting for a lock. In any other system call, or at a page fault, the
// thread waits for a disk or the like. proc_pid_syscall(5) has the format.
bool HangWatch::waits_for_machine() const {
  std::array<char, 64> start{};
  const int file = open(call_path_.c_str(), O_RDONLY | O_CLOEXEC);
  std::ignore = read(file, start.data(), start.size());
  close(file);
  int call = 0;
  return std::from_chars(start.begin(), start.end(), call).ec == std::errc() && call != SYS_futex;
}

}  // namespace ringcheck::fleet

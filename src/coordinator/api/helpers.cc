// A message is its length in 8 bytes and then its bytes, on a socket that is the helper's standard input. A
// request is two messages: the limit on memory, and the request itself.
#include "coordinator/api/helpers.h"

#include <fmt/core.h>
#include <malloc.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <optional>
#include <span>
#include <system_error>
#include <utility>

#include "base/memory_limit.h"
#include "base/own_program.h"
#include "base/service_limits.h"
#include "coordinator/common/refusal.h"
#include "coordinator/helper_main.h"

namespace ringcheck::coordinator {
namespace {

constexpr int kOutOfMemoryStatus = 70;
constexpr int kWantedPollMs = 20;

// Its calls fail once the other end has gone.
struct MessageSocket {
  bool write(std::string_view message) const {
    const uint64_t size = message.size();
    return transfer(POLLOUT, std::span(reinterpret_cast<const char*>(&size), sizeof size), send) &&
           transfer(POLLOUT, std::span(message), send);
  }

  std::optional<std::string> read() const {
    uint64_t size = 0;
    if (!transfer(POLLIN, std::span(reinterpret_cast<char*>(&size), sizeof size), recv)) return std::nullopt;
    std::string message(size, 0);
    if (!transfer(POLLIN, std::span(message), recv)) return std::nullopt;
    return message;
  }

  bool transfer(int16_t event, auto bytes, auto move) const {
    while (!bytes.empty()) {
      pollfd ready{.fd = file, .events = event};
      poll(&ready, 1, kWantedPollMs);
      meanwhile();
      const ssize_t count = move(file, bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
      if (count == 0 || (count < 0 && errno != EAGAIN)) return false;
      if (count > 0) bytes = bytes.subspan(count);
    }
    return true;
  }

  int file;
  std::function<void()> meanwhile;
};

// Another coordinator may do better.
Refusal helper_failure(std::string_view fate) {
  return {kUnavailable, fmt::format("this coordinator's helper process {}", fate)};
}

Refusal helper_not_started(int error) {
  return helper_failure("could not start: " + std::generic_category().message(error));
}

}  // namespace

class Helpers::Process {
 public:
  Process() {
    std::array<int, 2> ends{};
    if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) throw helper_not_started(errno);
    const auto [pid, error] = spawn_own_program(kHelperArgument, ends[1], STDOUT_FILENO);
    pid_ = pid;
    close(ends[1]);
    socket_ = ends[0];
    if (error == 0) return;
    close(socket_);
    throw helper_not_started(error);
  }
  ~Process() {
    if (pid_ != 0) end();
    close(socket_);
  }
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;

  int socket() const { return socket_; }

  // Its status, as waitpid() gives it. One that is already exiting keeps its own.
  int end() {
    int status = 0;
    kill(pid_, SIGKILL);
    waitpid(std::exchange(pid_, 0), &status, 0);
    return status;
  }

 private:
  pid_t pid_ = 0;
  int socket_ = -1;
};

Helpers::Crew::Crew(Allowance& allowance) : allowance_(allowance) {}
Helpers::Crew::~Crew() = default;

std::string Helpers::Crew::call(std::string_view what, std::string_view request, uint64_t wanted_bytes,
                                const std::function<void()>& check_wanted) {
  const Allowance::Share share(allowance_, wanted_bytes, check_wanted);
  std::unique_ptr<Process> helper;
  if (const std::lock_guard lock(mutex_); !idle_.empty()) {
    helper = std::move(idle_.back());
    idle_.pop_back();
  }
  if (!helper) helper = std::make_unique<Process>();
  const MessageSocket socket{helper->socket(), check_wanted};
  if (socket.write(std::to_string(share.bytes())) && socket.write(request)) {
    if (std::optional<std::string> reply = socket.read()) {
      const std::lock_guard lock(mutex_);
      idle_.push_back(std::move(helper));
      return std::move(*reply);
    }
  }
  const int status = helper->end();
  if (WIFEXITED(status) && WEXITSTATUS(status) == kOutOfMemoryStatus) {
    throw Refusal(kTooLarge, fmt::format("{} needs more than the {} MiB that a coordinator has for it", what,
                                         share.bytes() >> 20));
  }
  if (WIFEXITED(status)) throw helper_failure(fmt::format("ended with status {}", WEXITSTATUS(status)));
  if (WTERMSIG(status) != SIGPROF) throw helper_failure(fmt::format("died of signal {}", WTERMSIG(status)));
  throw Refusal(kTooLarge, fmt::format("{} takes more than the {} s that a coordinator has for it", what,
                                       kHelperTime.count()));
}

std::shared_ptr<Helpers::Crew> Helpers::crew() {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<Crew> crew = crew_.lock();
  if (!crew) crew_ = crew = std::make_shared<Crew>(allowance_);
  return crew;
}

void serve_requests(const std::function<std::string(std::string_view)>& reply_to) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  sigset_t none;
  sigemptyset(&none);
  pthread_sigmask(SIG_SETMASK, &none, nullptr);
  std::signal(SIGPROF, SIG_DFL);
  on_memory_shortage([](uint64_t) { std::_Exit(kOutOfMemoryStatus); });
  const MessageSocket socket{STDIN_FILENO, [] {}};
  while (const std::optional<std::string> memory_bytes = socket.read()) {
    if (std::stoull(*memory_bytes) != memory_limit_bytes()) limit_memory(std::stoull(*memory_bytes));
    const itimerval time{.it_value = {.tv_sec = kHelperTime.count()}};
    setitimer(ITIMER_PROF, &time, nullptr);
    if (const std::optional<std::string> request = socket.read()) socket.write(reply_to(*request));
    malloc_trim(0);
  }
  std::_Exit(0);
}

}  // namespace ringcheck::coordinator

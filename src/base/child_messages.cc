#include "base/child_messages.h"

#include <fmt/core.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <sstream>

namespace ringcheck {
namespace {

bool is_child = false;  // It is set before the child has any thread.

std::string path_of_descriptor(int file) { return fmt::format("/proc/self/fd/{}", file); }

bool write_message(int file, std::string_view bytes) {
  return (std::ofstream(path_of_descriptor(file)) << bytes << std::flush).good();
}

// A request names its sender, so that a child can tell if its parent has died before it could ask to follow.
std::string heading_of(pid_t parent) { return fmt::format("{}\n", parent); }

}  // namespace

void tell_parent(uint64_t count) {
  if (is_child) lseek(STDIN_FILENO, static_cast<off_t>(count), SEEK_END);
}

void serve_as_child(const std::function<std::string(std::string_view)>& reply_to) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const std::string expected = heading_of(getppid());
  const std::string input = read_message(STDIN_FILENO).value_or("");
  if (!input.starts_with(expected)) std::_Exit(1);
  is_child = true;
  tell_parent(0);  // By this its parent sees that it has started.
  std::_Exit(write_message(STDOUT_FILENO, reply_to(std::string_view(input).substr(expected.size()))) ? 0 : 1);
}

bool write_request(int file, std::string_view request) {
  return write_message(file, heading_of(getpid()).append(request));
}

std::optional<std::string> read_message(int file) {
  std::ostringstream bytes;
  if (!(bytes << std::ifstream(path_of_descriptor(file)).rdbuf())) return std::nullopt;
  return bytes.str();
}

}  // namespace ringcheck

#include "cli/terminal.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <utility>

#include "base/error.h"
#include "base/printable.h"

namespace ringcheck::cli {
namespace {

constexpr double kRedrawEveryS = 0.25;
constexpr double kLogEveryS = 10;

bool progress_is_drawn = false;
bool outlives_output = false;
int output_error = 0;  // The errno of the first write that failed, if the command outlives it.

bool is_terminal(int descriptor) {
  const char* term = std::getenv("TERM");
  return isatty(descriptor) == 1 && (term == nullptr || std::string_view(term) != "dumb");
}

size_t window_columns(int descriptor) {
  winsize window{};
  return ioctl(descriptor, TIOCGWINSZ, &window) == 0 && window.ws_col > 1 ? window.ws_col : 80;
}

void erase_progress() {
  if (std::exchange(progress_is_drawn, false)) std::fputs("\r\x1b[K", stderr);
}

[[noreturn]] void fail_on_file(const std::string& path, std::string_view action, std::string_view why) {
  throw InputError(fmt::format("{}: error: cannot {} it: {}", path, action, why));
}

}  // namespace

bool output_is_terminal() { return is_terminal(STDOUT_FILENO); }

TextStyle output_style() {
  if (!output_is_terminal()) return {};
  const char* no_colour = std::getenv("NO_COLOR");
  return {no_colour == nullptr || *no_colour == '\0', std::min<size_t>(window_columns(STDOUT_FILENO), 140)};
}

void print_output(std::string_view text) {
  erase_progress();
  if (output_error != 0) return;
  if (std::fwrite(text.data(), 1, text.size(), stdout) == text.size() && std::fflush(stdout) == 0) return;
  if (!outlives_output) fail_on_file("standard output", "write", std::strerror(errno));
  output_error = errno;
}

void outlive_standard_output() {
  outlives_output = true;
  std::signal(SIGPIPE, [](int) {});  // A child would inherit SIG_IGN.
}

bool output_failure() { return output_error != 0; }

void require_whole_output() {
  if (output_failure() && output_error != EPIPE)
    fail_on_file("standard output", "write", std::strerror(output_error));
}

void fill_closed_streams() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0) open("/dev/null", O_RDONLY);
  }
}

void print_note(std::string_view text) {
  erase_progress();
  std::fputs((printable_lines(text) + '\n').c_str(), stderr);
}

void check_writable(const std::string& path) {
  if (path.empty() || path == "-") return;
  const std::filesystem::path file = std::filesystem::absolute(path);
  std::error_code ignored;
  if (file.extension() == ".ring") fail_on_file(path, "write", "its name is that of a variant");
  if (std::filesystem::is_directory(file, ignored)) fail_on_file(path, "write", "it is a folder");
  const auto tested = std::filesystem::exists(file, ignored) ? file : file.parent_path();
  if (access(tested.c_str(), W_OK) != 0) fail_on_file(path, "write", std::strerror(errno));
  outlive_standard_output();
}

void write_output_file(const std::string& path, std::string_view bytes) {
  if (path == "-") return print_output(bytes);
  std::ofstream file(path, std::ios::binary);
  file << bytes;
  file.close();
  if (!file) fail_on_file(path, "write", std::strerror(errno));
}

std::string read_input_file(const std::string& path, size_t max_bytes) {
  std::ifstream file(path, std::ios::binary);
  std::string bytes;
  std::array<char, 1 << 16> block{};
  while (file.read(block.data(), block.size()) || file.gcount() > 0) {
    bytes.append(block.data(), file.gcount());
    if (bytes.size() > max_bytes)
      fail_on_file(path, "read", "it is larger than " + counted(max_bytes, "byte"));
  }
  if (!file.eof()) fail_on_file(path, "read", std::strerror(errno));
  return bytes;
}

ProgressLine::~ProgressLine() { erase_progress(); }

void ProgressLine::show(std::string_view text) {
  static const bool redraw = is_terminal(STDERR_FILENO);
  const double now_s = watch_.seconds();
  if (now_s - shown_at_s_ < (redraw ? kRedrawEveryS : kLogEveryS)) return;
  shown_at_s_ = now_s;
  const std::string line = fmt::format("[{}] {}", duration_text(now_s), printable(text));
  if (!redraw) return print_note(line);
  fmt::print(stderr, "\r{}\x1b[K", line.substr(0, window_columns(STDERR_FILENO) - 1));
  progress_is_drawn = true;
}

}  // namespace ringcheck::cli

// What commands write: answers on standard output, and everything else on standard error. For one thread.
#pragma once

#include <chrono>
#include <string>
#include <string_view>

#include "report/words.h"

namespace ringcheck::cli {

class Stopwatch {
 public:
  double seconds() const {
    return std::chrono::duration<double>(std::chrono::steady_clock::now() - start_).count();
  }

 private:
  std::chrono::steady_clock::time_point start_ = std::chrono::steady_clock::now();
};

bool output_is_terminal();

// Colour and the window's width if standard output is a terminal; no colour if NO_COLOR is set.
TextStyle output_style();

// Writes `text` as it is, at once. Throws if it cannot be written, unless the command is to outlive that.
void print_output(std::string_view text);

// For a command that does more than print: it goes on if standard output fails or nobody reads it any more.
void outlive_standard_output();
bool output_failure();

// Throws InputError if the command has outlived a failure, other than a reader that had seen enough.
void require_whole_output();

// Keeps a file or a socket from taking the number of a standard stream that is closed. Writes to it still
// fail.
void fill_closed_streams();

// Writes `text`, made printable, and a line feed to standard error.
void print_note(std::string_view text);

// Throws InputError if `path` could not be written, so that no search is wasted. An empty path passes. A
// command that has a file to write outlives standard output.
void check_writable(const std::string& path);

// Throws InputError. The path "-" is standard output.
void write_output_file(const std::string& path, std::string_view bytes);

// Throws InputError if the file is unreadable or longer than `max_bytes`.
std::string read_input_file(const std::string& path, size_t max_bytes);

// Shows that a long command is alive: one line that is redrawn on a terminal, or else a new line now and
// then.
class ProgressLine {
 public:
  ProgressLine() = default;
  ProgressLine(const ProgressLine&) = delete;
  ProgressLine& operator=(const ProgressLine&) = delete;
  ~ProgressLine();

  // Cheap enough to call many times a second: it writes only when a line is due. It adds the time so far.
  void show(std::string_view text);

 private:
  Stopwatch watch_;
  double shown_at_s_ = 0;
};

}  // namespace ringcheck::cli

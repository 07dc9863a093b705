// A static program cannot link z3. So it carries a prover, with that one's libraries and loader, and the
// child that is asked for a proof becomes that prover. It keeps its process, and gives the reply in its
// place. Nothing is written to a disk, and nothing of the machine's own libraries is used.
#include <fmt/core.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstring>
#include <fstream>
#include <span>

#include "base/error.h"
#include "base/wire.h"
#include "induction/attempt.h"

namespace ringcheck {

std::vector<std::string_view> prover_files();  // See cmake/carry.cmake.

namespace {

std::string path_of(int file) { return fmt::format("/proc/self/fd/{}", file); }

// It stays open in the next program.
int file_with(std::string_view bytes) {
  const int file = memfd_create("ringcheck-prover", 0);
  ensure((std::ofstream(path_of(file)) << bytes << std::flush).good(), "the prover cannot be unpacked");
  return file;
}

}  // namespace

induction::Attempt induction::answer(const Request& request) {
  const std::vector<std::string_view> files = prover_files();
  const std::string loader = path_of(file_with(files[0]));
  const std::string prover = path_of(file_with(files[1]));
  std::string libraries;
  for (const std::string_view library : std::span(files).subspan(2))
    libraries += path_of(file_with(library)) + ' ';
  const std::string input = std::to_string(file_with(wire::encode(request)));
  char* const no_environment[] = {nullptr};
  execle(loader.c_str(), "ringcheck", "--preload", libraries.c_str(), prover.c_str(), input.c_str(), nullptr,
         no_environment);
  // Another machine may do better, so this is no answer.
  fmt::print(stderr, "This machine does not start the prover: {}.\n", std::strerror(errno));
  std::_Exit(1);
}

}  // namespace ringcheck

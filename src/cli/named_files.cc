#include "cli/named_files.h"

#include <fmt/core.h>

#include <algorithm>
#include <vector>

namespace ringcheck::cli {
namespace {

struct NamedFile {
  std::string option;
  std::filesystem::path path;
};

std::vector<NamedFile> named_files;

// A device or a pipe takes any number of outputs.
bool is_one_file(const std::filesystem::path& one, const std::filesystem::path& other) {
  namespace fs = std::filesystem;
  if (one == "-" || other == "-") return one == other;
  std::error_code error;
  if (fs::exists(one, error)) return fs::is_regular_file(one, error) && fs::equivalent(one, other, error);
  const fs::path whole = fs::weakly_canonical(fs::absolute(one, error), error);
  return !whole.empty() && whole == fs::weakly_canonical(fs::absolute(other, error), error);
}

std::vector<std::string> values_of(const CLI::App& command, const char* name) {
  const CLI::Option* option = command.get_option_no_throw(name);
  return option == nullptr ? std::vector<std::string>() : option->results();
}

}  // namespace

void note_named_files(const CLI::App& command) {
  for (const char* input : {"FILE", "MANIFEST", "TRACE", "--on", "--cluster"}) {
    for (const std::string& path : values_of(command, input)) {
      if (std::error_code error; std::filesystem::exists(path, error)) named_files.push_back({input, path});
    }
  }
  for (const std::string output : {"--trace-out", "--html", "--junit"}) {
    const std::vector<std::string> paths = values_of(command, output.c_str());
    if (paths.empty()) continue;
    for (const NamedFile& other : named_files) {
      const bool renews_a_trace = output == "--trace-out" && other.option == "TRACE";
      if (!renews_a_trace && is_one_file(paths.back(), other.path))
        throw CLI::ValidationError(output, fmt::format("{} names the same file", other.option));
    }
    named_files.push_back({output, paths.back()});
  }
}

bool is_named_file(const std::filesystem::path& path) {
  return std::ranges::any_of(named_files,
                             [&](const NamedFile& file) { return is_one_file(path, file.path); });
}

}  // namespace ringcheck::cli

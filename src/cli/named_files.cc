#include "cli/named_files.h"

#include <sys/stat.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "base/cluster_file.h"
#include "base/error.h"
#include "cli/manifest.h"
#include "cli/missing_values.h"
#include "language/variant_files.h"

namespace ringcheck::cli {
namespace {

namespace fs = std::filesystem;

using FileId = std::pair<dev_t, ino_t>;

std::map<FileId, std::string> inputs;  // Each with why it is needed.
std::map<std::string, fs::path> outputs;
std::set<const CLI::Option*> output_options;  // Of all commands.

// Only a regular file has one. A device or a pipe takes any number of outputs, and can be read only once.
std::optional<FileId> id_of_file(const fs::path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return std::nullopt;
  return FileId(status.st_dev, status.st_ino);
}

bool is_one_file(const fs::path& one, const fs::path& other) {
  if (one == "-" || other == "-") return one == other;
  std::error_code error;
  if (fs::exists(one, error)) return id_of_file(one) && id_of_file(one) == id_of_file(other);
  const fs::path whole = fs::weakly_canonical(fs::absolute(one, error), error);
  return !whole.empty() && whole == fs::weakly_canonical(fs::absolute(other, error), error);
}

std::vector<std::string> values_of(const CLI::App& command, const std::string& name) {
  const CLI::Option* option = command.get_option_no_throw(name);
  return option == nullptr ? std::vector<std::string>() : option->results();
}

// A cluster.json that cannot be read may yet be mended, so the usual place stands for the one that it names.
std::vector<fs::path> files_of_cluster(const fs::path& path) {
  fs::path credentials;
  try {
    credentials = read_cluster_file(path).credentials;
  } catch (const InputError&) {
    credentials = path.parent_path() / "credentials";
  }
  return {credentials / "token", credentials / "worker.key", credentials / "coordinator.key",
          path.parent_path() / "ca.crt"};
}

std::vector<fs::path> files_of_variant_or_manifest(const fs::path& path) {
  std::set<fs::path> variants;
  try {
    const Manifest manifest = read_manifest(path);
    for (const ManifestEntry& entry : manifest.entries) variants.insert(manifest.folder / entry.file);
  } catch (const InputError&) {
    variants = {path};
  }
  std::vector<fs::path> files;
  for (const fs::path& variant : variants) {
    if (id_of_file(variant)) std::ranges::copy(files_of_variant(variant), std::back_inserter(files));
  }
  return files;
}

std::string why_needed(const fs::path& path) {
  const std::optional<FileId> id = path == "-" ? std::nullopt : id_of_file(path);
  return id && inputs.contains(*id) ? inputs.at(*id) : "";
}

void note_input(const std::string& option, const fs::path& path) {
  const std::optional<FileId> id = id_of_file(path);
  if (!id) return;
  inputs[*id] = option + " names the same file";
  if (option == "TRACE") return;
  for (const fs::path& file :
       option == "--cluster" ? files_of_cluster(path) : files_of_variant_or_manifest(path)) {
    if (const auto other = id_of_file(file)) inputs.emplace(*other, path.string() + " needs that file");
  }
}

}  // namespace

void add_output_option(CLI::App& app, const std::string& name, std::string& path, const std::string& help,
                       const char* type) {
  output_options.insert(app.add_option(name, path, help)->type_name(type));
}

void note_named_files(const CLI::App& command) {
  for (const CLI::Option* option : command.get_options()) {
    const std::vector<std::string>& paths = option->results();
    if (paths.empty() || !output_options.contains(option)) continue;
    const std::string output = option->get_name();
    for (const auto& [other, path] : outputs) {
      if (is_one_file(paths.back(), path)) throw CLI::ValidationError(output, other + " names the same file");
    }
    outputs[output] = paths.back();
  }
  if (outputs.empty()) return;
  const bool keeps_variant = values_of(command, "--on").empty() && values_of(command, "-D").empty();
  for (const std::string input : {"FILE", "MANIFEST", "TRACE", "--on", "--cluster"}) {
    for (const std::string& path : values_of(command, input)) {
      const bool is_renewed = input == "TRACE" && keeps_variant && outputs.contains("--trace-out") &&
                              is_one_file(path, outputs.at("--trace-out"));
      if (!is_renewed) note_input(input, path);
    }
  }
  for (const auto& [output, path] : outputs) {
    if (const std::string why = why_needed(path); !why.empty()) throw CLI::ValidationError(output, why);
    // A slip in the file that names it may hide that it is needed.
    if (path != "-" && is_variant_or_manifest(path))
      throw CLI::ValidationError(output, path.string() + " is a variant or a manifest");
  }
}

bool claim_outputs(std::vector<std::string> paths) {
  static std::mutex mutex;
  static std::set<std::string> claimed;
  std::erase(paths, "");
  const std::lock_guard lock(mutex);
  const auto is_taken = [&](const std::string& path) {
    return claimed.contains(path) || !why_needed(path).empty() || is_variant_or_manifest(path) ||
           std::ranges::any_of(outputs, [&](const auto& output) { return is_one_file(path, output.second); });
  };
  if (std::ranges::any_of(paths, is_taken)) return false;
  claimed.insert(paths.begin(), paths.end());
  return true;
}

}  // namespace ringcheck::cli

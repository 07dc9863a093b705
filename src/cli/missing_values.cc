#include "cli/missing_values.h"

#include <fmt/core.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <iomanip>

#include "base/error.h"
#include "cli/manifest.h"
#include "cli/nights.h"
#include "cli/terminal.h"
#include "language/frontend.h"
#include "language/syntax/imports.h"

namespace ringcheck::cli {
namespace {

// Those that follow the option as words of their own.
std::vector<std::string> words_after(const std::string& option, std::span<const std::string> words) {
  std::vector<std::string> found;
  for (size_t i = 1; i < words.size(); ++i) {
    if (words[i - 1] == option) found.push_back(words[i]);
  }
  return found;
}

// A manifest with a slip in it, or a trace. No report or page begins like that.
bool would_lose_json(const CLI::Option& option, const std::string& path) {
  std::error_code error;
  char first = 0;
  if (has_json_suffix(path) && std::filesystem::is_regular_file(path, error)) std::ifstream(path) >> first;
  return (option.get_name() == "--junit" || option.get_name() == "--html") && (first == '{' || first == '/');
}

void refuse_swallowed_input(const CLI::Option& option, const CLI::Option& inputs,
                            std::span<const std::string> words) {
  for (const std::string& value : words_after(option.get_name(), words)) {
    const bool only_names_it =
        option.get_type_name() != "FILE" && std::ranges::count(inputs.results(), value) > 0;
    if (only_names_it || !(is_variant_or_manifest(value) || would_lose_json(option, value))) continue;
    throw CLI::ValidationError(option.get_name(),
                               fmt::format("its value is missing, since {} is a file to check", value));
  }
}

std::vector<std::string> values_among(const std::string& option, std::span<const std::string> words) {
  std::vector<std::string> values = words_after(option, words);
  for (const std::string& word : words) {
    if (word.starts_with(option + '=')) values.push_back(word.substr(option.size() + 1));
  }
  return values;
}

// The files that the option names, and that start with this word.
std::vector<std::string> files_starting(std::string_view first_word, const std::string& option,
                                        std::span<const std::string> words) {
  std::vector<std::string> paths = values_among(option, words);
  std::erase_if(paths, [&](const std::string& path) {
    std::string found;
    std::error_code error;
    if (std::filesystem::is_regular_file(path, error)) std::ifstream(path) >> std::setw(16) >> found;
    return found != first_word;
  });
  return paths;
}

}  // namespace

bool is_variant_or_manifest(const std::string& path) {
  std::error_code error;
  if (!std::filesystem::is_regular_file(path, error)) return false;
  if (path.ends_with(".ring")) return true;
  try {
    Variant variant = load_variant(path);
    return !language::gather_declarations(variant).empty();
  } catch (const InputError&) {
    try {
      return !read_manifest(path).entries.empty();
    } catch (const InputError&) {
      return false;
    }
  }
}

void refuse_empty_words(const CLI::App& app, std::span<const std::string> words) {
  const auto takes_value = [&](const std::string& word) {
    return word.starts_with('-') &&
           std::ranges::any_of(app.get_subcommands({}), [&](const CLI::App* command) {
             const CLI::Option* option = command->get_option_no_throw(word);
             return option != nullptr && option->get_items_expected_max() > 0;
           });
  };
  for (size_t i = 0; i < words.size(); ++i) {
    const std::string& word = words[i];
    if (word.starts_with("--") && word.find('=') == word.size() - 1)
      throw CLI::ValidationError(word.substr(0, word.size() - 1), "its value is missing");
    if (!word.empty()) continue;
    if (i > 0 && takes_value(words[i - 1])) throw CLI::ValidationError(words[i - 1], "its value is missing");
    throw CLI::ValidationError(fmt::format("argument {} is empty", i + 1));
  }
}

void require_values(const CLI::App& command, std::span<const std::string> words) {
  const CLI::Option* inputs = command.get_option_no_throw("FILE");
  if (inputs == nullptr) inputs = command.get_option_no_throw("MANIFEST");
  for (const CLI::Option* option : command.get_options()) {
    if (!option->nonpositional() || option->get_items_expected_max() == 0) continue;
    for (const std::string& value : option->results()) {
      const std::string name = value.substr(0, value.starts_with("--") ? value.find('=') : 2);
      if (name.size() > 1 && name[0] == '-' && command.get_option_no_throw(name) != nullptr)
        throw CLI::ValidationError(option->get_name(), "its value is missing");
    }
    if (inputs != nullptr) refuse_swallowed_input(*option, *inputs, words);
  }
}

void void_reports_named_in(std::span<const std::string> words) {
  std::vector<ReportOptions> reports;
  for (const std::string& path : files_starting("<?xml", "--junit", words))
    reports.push_back({.junit = path});
  for (const std::string& folder : values_among("--signoff", words)) reports.push_back({.signoff = folder});
  // The page of any other command is a trace's.
  if (!words.empty() && (words[0] == "nightly" || words[0] == "report")) {
    for (const std::string& path : files_starting("<!DOCTYPE", "--html", words))
      reports.push_back({.html = path});
  }
  for (const ReportOptions& report : reports) {
    try {
      void_old_reports(report);
    } catch (const InputError& error) {
      print_note(error.what());
    }
  }
}

}  // namespace ringcheck::cli

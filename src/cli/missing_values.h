// A script's unset variable leaves an option without its value, and the parser then takes the next word for
// one. These see that such a slip neither passes nor leaves an old report to pass for it.
#pragma once

#include <CLI/CLI.hpp>
#include <span>
#include <string>

namespace ringcheck::cli {

// By its name or its text.
bool is_variant_or_manifest(const std::string& path);

// Throws CLI::ValidationError if an argument, or the value of an option, is empty. So a command may take an
// empty text for an option that was not given.
void refuse_empty_words(const CLI::App& app, std::span<const std::string> words);

// `words` is the command line that `command` has parsed. Throws CLI::ValidationError if a value is the name
// of an option, or an input of the command.
void require_values(const CLI::App& command, std::span<const std::string> words);

// A refused command line is a run that failed too. Its words may be out of place, so only reports are
// replaced.
void void_reports_named_in(std::span<const std::string> words);

}  // namespace ringcheck::cli

// The files that the command line names, so that no output takes the place of an input or of another output.
#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>

namespace ringcheck::cli {

// Call it once, before the command runs. Throws CLI::ValidationError if an output is also another of its
// files.
void note_named_files(const CLI::App& command);

// Thread-safe from then on.
bool is_named_file(const std::filesystem::path& path);

}  // namespace ringcheck::cli

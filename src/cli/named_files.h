// The files that the command line names or leads to, so that no output takes the place of an input or of
// another output.
#pragma once

#include <CLI/CLI.hpp>
#include <string>
#include <vector>

namespace ringcheck::cli {

// Declares an option that names a file to write, or with `type` "FOLDER" a folder to write in.
void add_output_option(CLI::App& app, const std::string& name, std::string& path, const std::string& help,
                       const char* type = "FILE");

// Call it once, before the command runs. Throws CLI::ValidationError if an output is also another of its
// files.
void note_named_files(const CLI::App& command);

// Reserves further outputs, whose names the command has made up. False, with none reserved, if one is among
// its files already. Empty paths pass. Thread-safe.
bool claim_outputs(std::vector<std::string> paths);

}  // namespace ringcheck::cli

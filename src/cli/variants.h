// From the command line's files and -D options to variants. Errors are InputError, and name a file by the
// path that the user gave.
#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "language/program.h"
#include "language/sweep.h"

namespace ringcheck::cli {

// As parse_sweep, but each name may have only one value.
Defines parse_defines(const std::vector<std::string>& options);

// Reads, checks and lowers a variant.
Program load_program(const std::filesystem::path& path, const Defines& defines);

// Those that the file and its imports declare. None if it cannot be parsed, which load_program() explains.
std::set<std::string> parameter_names(const std::filesystem::path& path);

}  // namespace ringcheck::cli

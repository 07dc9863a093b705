// From the command line's files and -D options to variants. Errors are InputError, and name a file by the
// path that the user gave.
#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/service_limits.h"
#include "language/program.h"

namespace ringcheck::cli {

inline constexpr size_t kMaxSweptVariants = kMostVariantsOfManifest;

using Defines = std::map<std::string, std::string>;
using Sweep = std::vector<std::pair<std::string, std::vector<std::string>>>;  // Each name, and its values.

// Each of `options` is NAME=VALUE or NAME=VALUE,VALUE,... The values may stand in square brackets, and must
// if they could be one number.
Sweep parse_sweep(const std::vector<std::string>& options);

// Every combination, with the last name changing fastest.
std::vector<Defines> expand_sweep(const Sweep& sweep);

// As parse_sweep, but each name may have only one value.
Defines parse_defines(const std::vector<std::string>& options);

// Reads, checks and lowers a variant.
Program load_program(const std::filesystem::path& path, const Defines& defines);

// Those that the file and its imports declare. None if it cannot be parsed, which load_program() explains.
std::set<std::string> parameter_names(const std::filesystem::path& path);

}  // namespace ringcheck::cli

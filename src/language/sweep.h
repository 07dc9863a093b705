// Several values for each of some parameters, and their combinations. Errors are InputError. Thread-safe.
#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "base/service_limits.h"

namespace ringcheck {

inline constexpr size_t kMaxSweptVariants = kMostVariantsOfManifest;

using Defines = std::map<std::string, std::string>;
using Sweep = std::vector<std::pair<std::string, std::vector<std::string>>>;  // Each name, and its values.

// Each of `options` is NAME=VALUE or NAME=VALUE,VALUE,... The values may stand in square brackets, and must
// if they could be one number.
Sweep parse_sweep(const std::vector<std::string>& options);

// Every combination, with the last name changing fastest.
std::vector<Defines> expand_sweep(const Sweep& sweep);

}  // namespace ringcheck

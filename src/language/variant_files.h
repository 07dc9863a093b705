#pragma once

#include <filesystem>
#include <vector>

namespace ringcheck {

// The files that load_variant() reads, whether or not it then succeeds. Thread-safe.
std::vector<std::filesystem::path> files_of_variant(const std::filesystem::path& path);

}  // namespace ringcheck

// The manifest of docs/nightly.md: files, sweeps and expected verdicts.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "cli/jobs.h"

namespace ringcheck::cli {

struct ManifestEntry {
  std::string file;  // As written; a relative one is taken from the manifest's folder.
  Defines defines;
  std::string expect = "safe";
  JobLimits limits;
  bool require_covers = false;
};

struct Manifest {
  std::string name;
  std::filesystem::path folder;
  std::vector<ManifestEntry> entries;  // With the sweeps expanded. No two have the same file and defines.
};

// Reads no variant. Throws InputError, naming the key that is wrong.
Manifest read_manifest(const std::string& path);

// Whether this can name a manifest or a night: 1 to 64 letters, digits, `.`, `_` and `-`.
bool is_plain_name(std::string_view name);

}  // namespace ringcheck::cli

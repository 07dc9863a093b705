// The manifest of docs/nightly.md: files, sweeps and expected verdicts.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/rung.h"
#include "cli/growth.h"
#include "cli/jobs.h"

namespace ringcheck::cli {

struct ManifestEntry {
  std::string file;  // As written; a relative one is taken from the manifest's folder.
  Defines defines;
  std::string expect = "safe";
  JobLimits limits;
  std::string finish_by;  // As written. `limits` has the time that it means now.
  bool states_trace = false;
  bool require_covers = false;
  size_t sweep = 0;        // The same for the combinations of one sweep, which stand together.
  Rung rung;               // Each ladder is a sweep of its own.
  std::string rung_label;  // The same on a ladder with other ends, so that nights can be compared.

  std::string label() const;
};

struct Manifest {
  std::string name;
  std::filesystem::path folder;
  std::string path;                    // Absolute.
  std::vector<ManifestEntry> entries;  // With the sweeps expanded. No two have the same label.
};

// Reads no variant. Throws InputError, naming the key that is wrong.
Manifest read_manifest(const std::string& path);

// Adds `entry` once for each combination, and each size. Throws InputError if that makes too many.
void add_sweep(Manifest& manifest, ManifestEntry entry, const Sweep& sweep,
               const std::optional<Growth>& growth = {});

// Each of the files, swept over these -D options.
Manifest sweep_manifest(const std::vector<std::string>& files, const std::vector<std::string>& defines,
                        const JobLimits& limits, const std::optional<Growth>& growth);

struct LoadedEntry {
  const ManifestEntry* listed = nullptr;
  Variant variant;
  std::string error;             // Why it does not compile; empty if it does.
  Rung rung;                     // Its `ladder` is a hash that also covers the text.
  std::vector<Defines> skipped;  // In the first of a sweep: its combinations that were left out.
};

// Reads and checks each variant, in order. It leaves out those that a `require` excludes, unless that is all
// of a sweep, which would then check nothing.
std::vector<LoadedEntry> load_entries(const Manifest& manifest);

// In upper or lower case. That tells a manifest from a variant.
bool has_json_suffix(const std::string& path);

}  // namespace ringcheck::cli

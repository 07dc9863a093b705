// What `nightly` submits for each variant of a manifest. A key is a hash of all that the job is. For one
// thread.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "cli/manifest.h"

namespace ringcheck::cli {

std::string content_hash(const std::string& text);

// The value of kEntryTag.
std::string entry_tag(const ManifestEntry& entry);

// Gives the job its rung, if it has one, on a ladder that belongs to that one submission or night.
void add_rung(nlohmann::json& entry, Rung rung, const std::string& occasion);

// Adds an error for each top rung that a `require` excludes, so that the store tells of it. Returns how many.
size_t add_excluded_tops(std::vector<LoadedEntry>& loaded);

// Takes the place of a variant that does not compile, so that no report shows an earlier text's verdict for
// it. It prints why, and keeps the `tags` and `rung` of `marks`.
// Its paths are saved as seen from `folder`, so that every checkout gives the same key.
nlohmann::json error_entry(const std::string& file, const Defines& defines, const nlohmann::json& marks,
                           const std::string& why, const std::filesystem::path& folder = {});

nlohmann::json nightly_entry(const Manifest& manifest, const LoadedEntry& loaded, const std::string& night,
                             bool reuse);

bool is_job_of(const nlohmann::json& entry, const nlohmann::json& job);

}  // namespace ringcheck::cli

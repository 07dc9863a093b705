#include "cli/namesakes.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <set>

#include "cli/night_entries.h"
#include "report/verdict_text.h"

namespace ringcheck::cli {

std::string namesake_behind(const Manifest& manifest, const nlohmann::json& job) {
  const std::filesystem::path other = job.at("tags").value(kPathTag, "");
  const std::filesystem::path own = manifest.path;
  std::error_code error;
  if (manifest.states_name || !std::filesystem::exists(other, error)) return "";
  // Two links to one list find their variants in two folders.
  const bool is_same = std::filesystem::equivalent(other, own, error) &&
                       std::filesystem::equivalent(other.parent_path(), own.parent_path(), error);
  return is_same ? "" : other;
}

void add_rows_hidden_by_namesakes(Night& night, const Manifest& manifest, const Jobs& jobs) {
  const auto is_foreign = [&](const nlohmann::json& job) { return !namesake_behind(manifest, job).empty(); };
  if (std::ranges::none_of(jobs, is_foreign)) return;
  std::set<std::string> shown;
  for (const NightRow& row : night.rows) shown.insert(row.job);
  std::map<std::string, Jobs> by_entry;
  for (const nlohmann::json& job : jobs) {
    if (shown.contains(job.at("job"))) by_entry[job.at("tags").value(kEntryTag, "")].push_back(job);
  }
  for (const LoadedEntry& entry : load_entries(manifest)) {
    const auto stands_for_it = [&](const nlohmann::json& job) {
      const auto is_same = [&](bool reuse) {
        return is_job_of(nightly_entry(manifest, entry, run_of(job), reuse), job);
      };
      return !is_foreign(job) || (entry.error.empty() && (is_same(true) || is_same(false)));
    };
    const Jobs& rows = by_entry[entry_tag(*entry.listed)];
    if (rows.empty() || std::ranges::any_of(rows, stands_for_it)) continue;
    night.rows.push_back(
        {.standing = NightRow::kNotSubmitted,
         .file = entry.listed->file,
         .label =
             fmt::format("{} of {}", variant_label(entry.listed->file, entry.listed->defines), manifest.path),
         .verdict = "not submitted",
         .problem = fmt::format("job {} is of another variant, from {}; give each manifest a \"name\"",
                                id_of(rows.back()), namesake_behind(manifest, rows.back()))});
  }
}

}  // namespace ringcheck::cli

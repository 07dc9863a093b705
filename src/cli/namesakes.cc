#include "cli/namesakes.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <map>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "cli/night_entries.h"
#include "coordinator/common/small_file.h"
#include "report/verdict_text.h"

namespace ringcheck::cli {
namespace {

constexpr size_t kMostPathBytes = 1000;  // It must fit a tag.

// A path would not do: two machines can have the same, and one workspace can serve two projects in turn.
std::string origin_of(const Manifest& manifest) {
  const std::filesystem::path path = manifest.path;
  return content_hash(fmt::format("{}/{}", coordinator::SmallFile(path.parent_path(), O_PATH).birthmark(),
                                  path.filename().string()));
}

bool is_of_a_namesake(const nlohmann::json& job, const std::string& own_origin) {
  return job.at("tags").value(kOriginTag, own_origin) != own_origin;
}

std::string describe_origin(const nlohmann::json& job) {
  return fmt::format("another folder or machine ({})", job.at("tags").value(kPathTag, ""));
}

}  // namespace

nlohmann::json tags_of_origin(const Manifest& manifest) {
  return {{kPathTag, manifest.path.substr(0, kMostPathBytes)}, {kOriginTag, origin_of(manifest)}};
}

void refuse_to_hide_a_namesake(const Manifest& manifest, const std::vector<nlohmann::json>& entries,
                               const Jobs& saved) {
  if (manifest.states_name) return;
  std::map<std::string, const nlohmann::json*> by_tag;
  for (const nlohmann::json& entry : entries) by_tag[entry.at("tags").at(kEntryTag)] = &entry;
  for (const nlohmann::json* job : jobs_that_count(saved)) {
    const auto own = by_tag.find(job->at("tags").value(kEntryTag, ""));
    if (own == by_tag.end() || is_job_of(*own->second, *job) ||
        !is_of_a_namesake(*job, own->second->at("tags").at(kOriginTag)) ||
        judge_job(*job, true).standing == NightRow::kAsExpected)
      continue;
    throw InputError(
        fmt::format("error: this would hide job {}, which has not passed and is from {}, since both "
                    "manifests go by the name `{}`. Give "
                    "this one a \"name\": another if it is another manifest, or that one if it is the same.",
                    id_of(*job), describe_origin(*job), manifest.name));
  }
}

void add_rows_hidden_by_namesakes(Night& night, const Manifest& manifest, const Jobs& jobs) {
  if (manifest.states_name) return;
  const auto is_foreign = [own = origin_of(manifest)](const nlohmann::json& job) {
    return is_of_a_namesake(job, own);
  };
  const auto foreign = std::ranges::find_if(jobs, is_foreign);
  if (foreign == jobs.end()) return;
  std::multimap<std::string, const nlohmann::json*> by_entry;
  for (const nlohmann::json* job : jobs_that_count(jobs))
    by_entry.emplace(job->at("tags").value(kEntryTag, ""), job);
  for (const LoadedEntry& entry : load_entries(manifest)) {
    const auto stands_for_it = [&](const auto& found) {
      const nlohmann::json& job = *found.second;
      const auto is_same = [&](bool reuse) {
        return is_job_of(nightly_entry(manifest, entry, run_of(job), reuse), job);
      };
      return entry.error.empty() && (is_same(true) || is_same(false));
    };
    const auto [first, end] = by_entry.equal_range(entry_tag(*entry.listed));
    if (std::any_of(first, end, stands_for_it)) continue;
    night.rows.push_back(
        {.standing = NightRow::kNotSubmitted,
         .file = entry.listed->file,
         .label =
             fmt::format("{} of {}", variant_label(entry.listed->file, entry.listed->defines), manifest.path),
         .verdict = "not submitted",
         .problem = fmt::format(
             "no job is of this very variant, and the night has jobs from {}; give each manifest a \"name\"",
             describe_origin(*foreign))});
  }
}

}  // namespace ringcheck::cli

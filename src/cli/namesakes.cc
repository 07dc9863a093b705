#include "cli/namesakes.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/utsname.h>

#include <map>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "cli/night_entries.h"
#include "coordinator/common/small_file.h"
#include "report/verdict_text.h"

namespace ringcheck::cli {
namespace {

constexpr size_t kMostPathBytes = 1000;  // It must fit a tag.

// Containers can share a host's name, but not the folder at their root.
std::string this_machine() {
  utsname names{};
  uname(&names);
  return content_hash(fmt::format("{}/{}", names.nodename, coordinator::SmallFile("/", O_PATH).birthmark()));
}

// A tag cuts a long path, and replaces what is not UTF-8.
bool is_garbled(const std::string& path) {
  return path.size() >= kMostPathBytes || path.find("\uFFFD") != std::string::npos;
}

bool is_of_a_namesake(const nlohmann::json& job, const Manifest& manifest) {
  static const std::string kHere = this_machine();
  if (manifest.states_name) return false;
  if (job.at("tags").value(kOriginTag, kHere) != kHere) return true;
  const std::filesystem::path other = job.at("tags").value(kPathTag, "");
  const std::filesystem::path own = manifest.path;
  std::error_code error;
  if (!std::filesystem::exists(other, error)) return error || is_garbled(other);
  // Two links to one list find their variants in two folders.
  return !(std::filesystem::equivalent(other, own, error) &&
           std::filesystem::equivalent(other.parent_path(), own.parent_path(), error));
}

std::string describe_origin(const nlohmann::json& job) {
  return fmt::format("another folder or machine ({})", job.at("tags").value(kPathTag, ""));
}

[[noreturn]] void ask_for_a_name(const Manifest& manifest, const std::string& what_is_hidden) {
  throw InputError(
      fmt::format("error: this would hide {}, since both manifests go by the name `{}`. Give this one a "
                  "\"name\": another if it is another manifest, or that one if it is the same.",
                  what_is_hidden, manifest.name));
}

}  // namespace

nlohmann::json tags_of_origin(const Manifest& manifest) {
  return {{kPathTag, manifest.path.substr(0, kMostPathBytes)}, {kOriginTag, this_machine()}};
}

void refuse_to_hide_a_namesake(const Manifest& manifest, const std::vector<nlohmann::json>& entries,
                               const Jobs& saved) {
  std::map<std::string, const nlohmann::json*> by_tag;
  for (const nlohmann::json& entry : entries) by_tag[entry.at("tags").at(kEntryTag)] = &entry;
  for (const nlohmann::json* job : jobs_that_count(saved)) {
    const auto own = by_tag.find(job->at("tags").value(kEntryTag, ""));
    if (own == by_tag.end() || is_job_of(*own->second, *job) || !is_of_a_namesake(*job, manifest) ||
        judge_job(*job, true).standing == NightRow::kAsExpected)
      continue;
    ask_for_a_name(manifest, fmt::format("job {}, which has not passed and is from {}", id_of(*job),
                                         describe_origin(*job)));
  }
}

void refuse_to_end_a_namesakes_night(const Manifest& manifest, const std::vector<nlohmann::json>& changes,
                                     const Jobs& saved) {
  if (changes.empty()) return;
  const std::string whole = changes.back().at("tags").at(kEndsWithTag);
  std::vector<const nlohmann::json*> others;  // All but the jobs that this run may settle.
  const nlohmann::json* foreign = nullptr;
  for (const nlohmann::json& job : saved) {
    if (job.at("tags").contains(kToFollowTag)) {
      if (job.at("tags").value(kEndsWithTag, "") == whole || !is_of_a_namesake(job, manifest)) continue;
      foreign = &job;
    }
    others.push_back(&job);
  }
  if (foreign != nullptr && !left_to_follow(others, others.back()->at("tags")).empty())
    ask_for_a_name(manifest, "that a run from " + describe_origin(*foreign) + " was cut short");
}

void add_rows_hidden_by_namesakes(Night& night, const Manifest& manifest, const Jobs& jobs) {
  const auto is_foreign = [&](const nlohmann::json& job) { return is_of_a_namesake(job, manifest); };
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

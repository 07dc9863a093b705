#include "cli/night_entries.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <nlohmann/json.hpp>
#include <utility>

#include "cli/jobs.h"
#include "report/night.h"
#include "report/result.h"
#include "report/stored_result.h"
#include "report/verdict_text.h"

namespace ringcheck::cli {
namespace {

using nlohmann::json;

constexpr size_t kMostErrorBytes = 4096;

json with_key(json entry) {
  entry.erase("key");
  entry["key"] = std::string(kNightlyKeyPrefix) + content_hash(json_line(entry));
  return entry;
}

// Takes `folder` off each path that starts with it.
std::string without_folder(std::string text, const std::filesystem::path& folder) {
  const std::string prefix = folder / "";
  for (size_t at = 0; !prefix.empty() && (at = text.find(prefix, at)) != std::string::npos; ++at) {
    if (at == 0 || text[at - 1] == '\n' || text[at - 1] == ' ') text.erase(at, prefix.size());
  }
  return text;
}

// As many as a tag has room for.
std::string skipped_params(const std::vector<Defines>& skipped) {
  constexpr size_t kMostBytes = 900;
  std::string text;
  for (const Defines& defines : skipped) {
    const std::string more = (text.empty() ? "" : "; ") + variant_label("-", defines).erase(0, 2);
    if (text.size() + more.size() > kMostBytes) return text + " ...";
    text += more;
  }
  return text;
}

}  // namespace

std::string content_hash(const std::string& text) {
  const XXH128_hash_t hash = XXH3_128bits(text.data(), text.size());
  return fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
}

std::string entry_tag(const ManifestEntry& entry) { return content_hash(entry.label()); }

void add_rung(json& entry, Rung rung, const std::string& occasion) {
  if (!rung) return;
  rung.ladder = content_hash(rung.ladder + occasion);
  entry["rung"] = rung_json(rung);
}

size_t add_excluded_tops(std::vector<LoadedEntry>& loaded) {
  const size_t before = loaded.size();
  for (auto entry = loaded.begin(); entry != loaded.end(); ++entry) {
    const ManifestEntry* top = entry->listed;
    Rung rung = entry->rung;
    if (rung.size >= rung.asked || (entry + 1 != loaded.end() && entry[1].listed->sweep == top->sweep))
      continue;
    while (top->rung.size < rung.asked) ++top;
    rung.size = rung.asked;
    entry = loaded.insert(
        entry + 1, {top, {}, top->file + ": error: a `require` excludes the size that was asked for", rung});
  }
  return loaded.size() - before;
}

json error_entry(const std::string& file, const Defines& defines, const json& marks, const std::string& why,
                 const std::filesystem::path& folder) {
  print_not_submitted(file, defines, why);
  json entry = job_entry(file, {{{"unread", ""}}, defines}, {}, false);
  for (const char* mark : {"rung", "tags"}) {
    if (marks.contains(mark)) entry[mark] = marks.at(mark);
  }
  entry["error"] = without_folder(why, folder).substr(0, kMostErrorBytes);
  return with_key(entry);
}

json nightly_entry(const Manifest& manifest, const LoadedEntry& loaded, const std::string& night,
                   bool reuse) {
  const ManifestEntry& listed = *loaded.listed;
  const std::string run = fmt::format("{}/{}", manifest.name, night);
  json tags = {{kManifestTag, manifest.name},
               {kRunTag, run},
               {kEntryTag, entry_tag(listed)},
               {kExpectTag, listed.expect}};
  if (listed.require_covers) tags[kCoversTag] = "required";
  if (!loaded.skipped.empty()) {
    tags[kSkippedTag] = std::to_string(loaded.skipped.size());
    tags[kSkippedParamsTag] = skipped_params(loaded.skipped);
  }
  json marks = {{"tags", tags}};
  add_rung(marks, loaded.rung, run);
  if (!loaded.error.empty())
    return error_entry(listed.file, listed.defines, marks, loaded.error, manifest.folder);
  json entry = job_entry(listed.file, loaded.variant, listed.limits, reuse);
  entry.update(marks);
  if (listed.finish_by.empty()) return with_key(entry);
  // A run that resumes after that hour has the same jobs.
  const json time = std::exchange(entry["finish_by"], listed.finish_by);
  entry = with_key(entry);
  entry["finish_by"] = time;
  return entry;
}

bool is_job_of(const json& entry, const json& job) {
  return job.at("key").get<std::string>().starts_with(entry.at("key").get<std::string>());
}

}  // namespace ringcheck::cli

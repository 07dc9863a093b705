#include "cli/origin.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/utsname.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/trim.hpp>
#include <fstream>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>

#include "base/printable.h"
#include "cli/night_entries.h"
#include "cli/terminal.h"
#include "coordinator/common/small_file.h"
#include "report/verdict_text.h"

namespace ringcheck::cli {
namespace {

namespace fs = std::filesystem;

bool has_line(const fs::path& file, const auto& matches) {
  std::ifstream lines(file);
  for (std::string line; std::getline(lines, line);)
    if (matches(line)) return true;
  return false;
}

// Whether the checkout `inner` is a submodule, a subrepository or an external of `outer`. A submodule's .git
// is a file, unless it was added in place.
bool takes_in(const fs::path& outer, const fs::path& inner) {
  const std::string path = inner.lexically_relative(outer).string();
  const auto is_submodule = [&](const std::string& line) { return line.ends_with("path = " + path); };
  const auto is_subrepository = [&](const std::string& line) {
    return boost::trim_copy(line.substr(0, line.find('='))) == path;
  };
  return (fs::exists(outer / ".git") && !fs::is_directory(inner / ".git")) ||
         (fs::exists(outer / ".svn") && fs::exists(inner / ".svn")) ||
         has_line(outer / ".gitmodules", is_submodule) || has_line(outer / ".hgsub", is_subrepository);
}

std::optional<fs::path> checkout_of(const fs::path& folder) {
  constexpr std::array kMarks = {".git", ".hg", ".jj", ".svn"};
  std::optional<fs::path> top;
  for (fs::path above = folder; above.has_relative_path(); above = above.parent_path()) {
    const auto is_there = [&](const char* mark) { return fs::exists(above / mark); };
    if (top ? takes_in(above, *top) : std::ranges::any_of(kMarks, is_there)) top = above;
  }
  return top;
}

}  // namespace

// Containers can share a host's name, but not the folder at their root.
std::string own_origin(const Manifest& manifest) {
  utsname names{};
  uname(&names);
  const std::string machine =
      content_hash(fmt::format("{}/{}", names.nodename, coordinator::SmallFile("/", O_PATH).birthmark()));
  const std::string origin = origin_of(machine, manifest.path);
  const bool can_be_saved = origin.size() <= kMostOriginBytes && printable(origin) == origin;
  return can_be_saved ? origin : origin_of(machine, content_hash(manifest.path));
}

std::string stated_origin(const std::string& text, const Manifest& manifest) {
  constexpr std::string_view kBeforeFolder = "#folder=";
  const size_t machine_bytes = origin_of(content_hash(""), "").find(':');
  const bool names_a_machine =
      text.find_first_not_of("0123456789abcdef") == machine_bytes && text[machine_bytes] == ':';
  if (names_a_machine || text.find(kBeforeFolder) != text.npos) return text;
  const fs::path file = fs::path(manifest.path).filename();
  const fs::path folder = fs::absolute(manifest.folder / file).lexically_normal().parent_path();
  fs::path within = folder.lexically_relative(checkout_of(folder).value_or(fs::current_path()));
  // An absolute path does not tell which of its parts change from one checkout to the next.
  if (manifest.folder.is_absolute() && *within.begin() == "..") within = ".";
  if (file != manifest.name + ".json") within = (within / file).lexically_normal();
  return within == "." ? text : fmt::format("{}{}{}", text, kBeforeFolder, within.string());
}

void note_namesakes(const std::vector<RunState>& runs) {
  for (const RunState& run : runs) {
    if (run.origins.size() < 2) continue;
    print_note(printable(fmt::format(
        "{} ran {} from {}. The jobs of each count in `report`. To replace those of one, give its origin to "
        "`nightly --origin`.",
        run.user, run.run, listed({run.origins.begin(), run.origins.end()}))));
  }
}

void add_variants_that_never_ran(Night& night, const Manifest& manifest, const std::vector<RunState>& runs,
                                 const Jobs& jobs) {
  std::set<std::string> others;
  for (const RunState& run : runs) others.insert(run.origins.begin(), run.origins.end());
  others.erase(own_origin(manifest));
  if (others.empty()) return;
  std::multimap<std::string, const nlohmann::json*> by_entry;
  for (const nlohmann::json& job : jobs) by_entry.emplace(job.at("tags").value(kEntryTag, ""), &job);
  for (const LoadedEntry& entry : load_entries(manifest)) {
    const auto stands_for_it = [&](const auto& found) {
      const nlohmann::json& job = *found.second;
      const auto is_same = [&](bool reuse) {
        ManifestEntry listed = *entry.listed;
        listed.require_covers |= job.at("tags").contains(kCoversTag);
        LoadedEntry as_run = entry;
        as_run.listed = &listed;
        if (!job.at("tags").contains(kSkippedTag)) as_run.skipped.clear();
        return is_job_of(nightly_entry(manifest, as_run, run_of(job), reuse), job);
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
         .problem = fmt::format("no job is of this very variant, and the night has jobs from {}; "
                                "`report {}` shows it as it ran",
                                *others.begin(), manifest.name)});
  }
}

}  // namespace ringcheck::cli

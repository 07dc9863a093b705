#include "cli/signoff.h"

#include <fmt/core.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>
#include <set>

#include "base/error.h"
#include "cli/terminal.h"
#include "coordinator/common/encoding.h"
#include "language/frontend.h"
#include "report/signoff.h"

namespace ringcheck::cli {
namespace {

constexpr size_t kMostStemBytes = 200;
constexpr size_t kHeadBytes = 512;  // Of a page, with its title.

// Any user may have chosen the file's name.
std::string page_name(const std::string& file, std::set<std::string>& taken) {
  std::string stem = std::filesystem::path(file).stem().string().substr(0, kMostStemBytes);
  std::ranges::replace_if(stem, [](char c) { return !is_plain_name({&c, 1}); }, '_');
  std::string name = stem;
  for (int copy = 2; !taken.insert(name).second; ++copy) name = fmt::format("{}~{}", stem, copy);
  return name + ".html";
}

}  // namespace

void make_signoff_folder(const std::string& folder) {
  if (folder.empty()) return;
  std::error_code error;
  std::filesystem::create_directories(folder, error);
  if (error)
    throw InputError(fmt::format("error: --signoff needs a folder at {}: {}", folder, error.message()));
  check_writable(std::filesystem::path(folder) / "page.html");
}

void void_signoff_pages(const std::string& folder) {
  std::error_code missing;
  for (const auto& entry : std::filesystem::directory_iterator(folder, missing)) {
    if (entry.path().extension() != ".html" || !entry.is_regular_file(missing)) continue;
    std::string head(kHeadBytes, '\0');
    std::ifstream(entry.path()).read(head.data(), kHeadBytes);
    if (head.find("<title>Sign-off: ") != std::string::npos)
      write_output_file(entry.path(), signoff_html({}, entry.path().stem(), {}, {}));
  }
}

void write_signoff_pages(Client& client, const Night& night, Jobs jobs, const std::string& folder) {
  if (folder.empty()) return;
  add_weakened_outcomes(client, jobs);
  const auto sources_of = [&](const std::string& job) {
    std::vector<SourceHash> sources;
    for (const auto& [name, text] : client.get(fmt::format("/jobs/{}/variant", job)).get<Variant>().files)
      sources.push_back({name, coordinator::sha256(text)});
    return sources;
  };
  std::set<std::string> taken;
  for (const std::string& file : protocols_of(night))
    write_output_file(std::filesystem::path(folder) / page_name(file, taken),
                      signoff_html(night, file, jobs, sources_of));
  print_note(fmt::format("Wrote {} to {}.", counted(taken.size(), "sign-off page"), folder));
}

}  // namespace ringcheck::cli

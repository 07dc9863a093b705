#include "cli/signoff.h"

#include <fmt/core.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "cli/named_files.h"
#include "cli/nights.h"
#include "cli/terminal.h"
#include "coordinator/common/encoding.h"
#include "language/frontend.h"
#include "report/signoff.h"

namespace ringcheck::cli {
namespace {

constexpr size_t kMostStemBytes = 200;
constexpr size_t kHeadBytes = 512;  // Of a page, with its title.

// Any user may have chosen the file's name.
std::string claim_page(const std::filesystem::path& folder, const std::string& file) {
  std::string stem = std::filesystem::path(file).stem().string().substr(0, kMostStemBytes);
  std::ranges::replace_if(stem, [](char c) { return !is_plain_name({&c, 1}); }, '_');
  std::string path = folder / (stem + ".html");
  for (int copy = 2; !claim_outputs({path}); ++copy) path = folder / fmt::format("{}~{}.html", stem, copy);
  return path;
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

std::vector<std::pair<std::string, std::string>> voided_signoff_pages(const std::string& folder) {
  std::vector<std::pair<std::string, std::string>> pages;
  std::error_code missing;
  for (const auto& entry : std::filesystem::directory_iterator(folder, missing)) {
    if (entry.path().extension() != ".html" || !entry.is_regular_file(missing)) continue;
    std::string head(kHeadBytes, '\0');
    std::ifstream(entry.path()).read(head.data(), kHeadBytes);
    if (head.find("<title>Sign-off: ") != std::string::npos)
      pages.emplace_back(entry.path(), void_signoff_html(entry.path().stem()));
  }
  return pages;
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
  const std::map<std::string, std::string> pages = signoff_pages(night, jobs, sources_of);
  try {
    for (const auto& [file, html] : pages) write_output_file(claim_page(folder, file), html);
  } catch (const std::exception&) {
    void_old_reports({.signoff = folder});
    throw;
  }
  print_note(fmt::format("Wrote {} to {}.", counted(pages.size(), "sign-off page"), folder));
}

}  // namespace ringcheck::cli

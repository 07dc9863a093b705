#include "report/profile.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "base/printable.h"

namespace ringcheck {
namespace {

using nlohmann::json;

double factor_between(uint64_t before, uint64_t after) {
  return std::round(100 * static_cast<double>(before) / static_cast<double>(after)) / 100;
}

std::string names_of(const json& source) {
  std::vector<std::string> implied;
  for (const json& other : source.at("implies")) {
    const std::string name = other.at("name");
    const std::string kind = other.at("kind");
    implied.push_back(kind == "position" || kind == "store buffer" ? fmt::format("{}'s {}", name, kind)
                                                                   : name);
  }
  const std::vector<std::string> lines = source.value("lines", std::vector<std::string>());
  return source.at("name").get<std::string>() + (implied.empty() ? "" : ", with " + listed(implied, 3)) +
         (lines.empty() ? "" : fmt::format(" (line{} {})", lines.size() == 1 ? "" : "s", listed(lines, 3)));
}

std::string cheaper_settings_text(const json& job, const TextStyle& style) {
  std::string out;
  for (const json& each : job.value("cheaper_settings", json::array())) {
    out += fmt::format("  {:8.2f}  -D {}={}\n", each.at("factor").get<double>(),
                       each.at("name").get<std::string>(), each.at("value").get<std::string>());
  }
  if (out.empty()) return out;
  return '\n' +
         style.paragraph(
             "", "Each of these would divide those states by its factor, but assumes more of the hardware:") +
         out;
}

}  // namespace

json profile_json(const Profile& profile) {
  json sources = json::array();
  uint64_t left = profile.states;
  for (const StateSource& source : profile.sources) {
    json implies = json::array();
    for (const auto& [kind, name] : source.implies) implies.push_back({{"kind", kind}, {"name", name}});
    sources.push_back({{"kind", source.kind},
                       {"name", source.name},
                       {"implies", implies},
                       {"lines", source.lines},
                       {"values", source.values},
                       {"factor", factor_between(left, source.left)},
                       {"alone", factor_between(profile.states, source.alone)}});
    left = source.left;
  }
  return {
      {"states", profile.states}, {"depth", profile.depth}, {"whole", profile.whole}, {"sources", sources}};
}

json cheaper_settings_json(const Profile& profile, std::vector<CheaperSetting> settings) {
  std::ranges::sort(settings, {}, &CheaperSetting::states);
  json all = json::array();
  for (const auto& [name, value, states] : settings)
    all.push_back({{"name", name}, {"value", value}, {"factor", factor_between(profile.states, states)}});
  return all;
}

std::string largest_sources(const Profile& profile) {
  constexpr size_t kNamed = 3;
  std::vector<std::string> names;
  uint64_t left = profile.states;
  for (const StateSource& source : profile.sources) {
    if (names.size() == kNamed) break;
    names.push_back(
        fmt::format("{} ({}, {:.1f} times)", source.name, source.kind, factor_between(left, source.left)));
    left = source.left;
  }
  return listed(names);
}

std::string profile_text(const json& job, const TextStyle& style) {
  if (!job.contains("profile")) return "";
  const json& profile = job.at("profile");
  if (profile.at("states") == 0) {
    return '\n' + style.paragraph("",
                                  "There is nothing to profile, because the variant has a violation before "
                                  "its first step. Check it without --profile to see that.");
  }
  const json& sources = profile.at("sources");
  const std::string sample =
      fmt::format("{} {}, to depth {}", profile.at("whole") == true ? "all" : "the first",
                  counted(profile.at("states"), "state"), profile.at("depth").get<uint64_t>());
  if (sources.empty())
    return '\n' + style.paragraph("", fmt::format("No one thing multiplies {}.", sample)) +
           cheaper_settings_text(job, style);
  std::string out = '\n' + style.paragraph("", fmt::format("Where the states come from, in {}:", sample));
  out += style.paint(TextStyle::kDim, "    factor     alone   values  kind          name") + '\n';
  for (const json& source : sources) {
    out +=
        fmt::format("  {:8.2f}  {:8.2f}  {:>7}  {}  {}\n", source.at("factor").get<double>(),
                    source.at("alone").get<double>(), with_commas(source.at("values")),
                    padded(printable(source.at("kind").get<std::string>()), 12), printable(names_of(source)));
  }
  return out +
         style.paragraph("  ",
                         "Forgetting each in turn, from the top, would divide these states by its factor. "
                         "Forgetting only that one would divide them by `alone`.",
                         TextStyle::kDim) +
         cheaper_settings_text(job, style);
}

}  // namespace ringcheck

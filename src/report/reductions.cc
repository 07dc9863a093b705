#include "report/reductions.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace ringcheck {
namespace {

constexpr uint64_t kManyStates = 100'000;
constexpr size_t kMostNames = 3;

}  // namespace

void add_reductions_off(nlohmann::json& job, std::span<const ReductionOff> all) {
  for (const ReductionOff& off : all) {
    job["reductions_off"].push_back({{"name", off.name}, {"where", off.where}, {"why", off.why}});
  }
}

std::string reductions_text(const nlohmann::json& job, const TextStyle& style) {
  if (!job.contains("reductions_off") || (!job.contains("profile") && job.at("states") < kManyStates))
    return "";
  std::string out = '\n' + style.paragraph("", "These reductions were off, which can multiply the states:");
  for (const nlohmann::json& off : job.at("reductions_off")) {
    const std::vector<std::string> where = off.at("where");
    out += style.paragraph("  ", fmt::format("{}{}: {}.", off.at("name").get<std::string>(),
                                             where.empty() ? "" : ", for " + listed(where, kMostNames),
                                             off.at("why").get<std::string>()));
  }
  return out;
}

}  // namespace ringcheck

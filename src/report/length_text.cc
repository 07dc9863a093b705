#include "report/length_text.h"

#include <fmt/core.h>

#include <map>
#include <nlohmann/json.hpp>
#include <utility>

namespace ringcheck {

std::string length_phrase(const nlohmann::json& job) {
  if (const nlohmann::json violation = job.value("violation", nlohmann::json()); violation.contains("with")) {
    return "with " + violation.at("with").get<std::string>();
  }
  if (!job.contains("length")) return "";
  const nlohmann::json& length = job.at("length");
  const std::string name = length.at("parameter");
  if (job.at("verdict") == "safe") {
    std::string phrase = "for every " + name;
    const char* joint = " at which";
    for (const auto& [count, bits] : length.value("bits", std::map<std::string, int>()))
      phrase += fmt::format("{} {} fits {} bits", std::exchange(joint, " and"), count, bits);
    return phrase;
  }
  return length.at("searched").is_null() ? "" : fmt::format("with {}={}", name, length.at("searched").dump());
}

std::string length_note(const nlohmann::json& job) {
  if (!job.contains("length")) return "";
  const nlohmann::json& length = job.at("length");
  const std::string name = length.at("parameter");
  const int64_t from = length.at("from");
  if (job.at("verdict") == "safe") {
    return from <= 1 ? "" : fmt::format("The variant allows no {} below {}.", name, from);
  }
  if (length.at("searched").is_null() || length.at("searched") == from) return "";
  return length.at("skipped") == true ? fmt::format("Some lower values of {} were not decided.", name)
                                      : fmt::format("It is safe with every lower {}.", name);
}

}  // namespace ringcheck

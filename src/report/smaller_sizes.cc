#include "report/smaller_sizes.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "report/words.h"

namespace ringcheck {
namespace {

std::string hint_of_length(const std::string& name) {
  return fmt::format("It runs for many laps, so `-D {}=any` may prove every length from far fewer states.",
                     name);
}

}  // namespace

std::string options_of_sizes(const nlohmann::json& sizes) {
  std::vector<std::string> options;
  for (const auto& [name, value] : sizes.items())
    options.push_back(fmt::format("-D {}={}", name, value.dump()));
  return fmt::format("`{}`", fmt::join(options, " "));
}

std::vector<std::string> survey_news(const Survey& survey) {
  if (!survey.violation)
    return survey.length.empty() ? std::vector<std::string>() : std::vector{hint_of_length(survey.length)};
  return survey_text(survey_json({.violation = survey.violation}));
}

nlohmann::json survey_json(const Survey& survey) {
  nlohmann::json json = {{"estimated_states", nullptr},
                         {"no_violation", survey.clean},
                         {"violation", nullptr},
                         {"runs_at_full_size", survey.runs}};
  if (!survey.length.empty()) json["may_be_any"] = survey.length;
  if (survey.states != 0) json["estimated_states"] = survey.states;
  if (const std::optional<SmallerViolation>& found = survey.violation) {
    json["violation"] = {{"sizes", found->sizes},
                         {"kind", name_of(found->kind)},
                         {"depth", found->depth},
                         {"message", found->message},
                         {"summary", found->summary}};
  }
  return json;
}

std::vector<std::string> survey_text(const nlohmann::json& survey, bool has_violation) {
  std::vector<std::string> paragraphs;
  const nlohmann::json& found = survey.at("violation");
  if (has_violation) {
    if (found.is_null()) return {};
    return {fmt::format("For a trace at smaller sizes, with a violation ({}) at depth {}, check it with {}.",
                        found.at("kind").get<std::string>(), found.at("depth").dump(),
                        options_of_sizes(found.at("sizes")))};
  }
  if (!found.is_null()) {
    paragraphs.push_back(fmt::format(
        "At these smaller sizes it has a violation ({}) at depth {}: {}. That is no verdict on your sizes. "
        "For its trace, check the variant with those options.",
        found.at("kind").get<std::string>(), found.at("depth").dump(), options_of_sizes(found.at("sizes"))));
    for (const std::string sentence : found.at("summary")) paragraphs.push_back(sentence);
  } else if (const nlohmann::json& clean = survey.at("no_violation"); !clean.empty()) {
    paragraphs.push_back(
        fmt::format("A whole search met no violation with {}, which keep the order and the divisibility of "
                    "your sizes. That proves nothing of yours.",
                    options_of_sizes(clean.back())));
  }
  // By the rule of three.
  if (const uint64_t runs = survey.at("runs_at_full_size"); runs >= 30) {
    paragraphs.push_back(fmt::format(
        "At your sizes, {} met no violation. With 95% confidence, they would have met a bug that shows "
        "in one such run "
        "of {}. Rarer bugs exist.",
        counted(runs, "random run"), with_commas(runs / 3)));
  }
  if (const nlohmann::json& states = survey.at("estimated_states"); !states.is_null() && found.is_null()) {
    constexpr uint64_t kMostTold = 1'000'000'000'000;
    paragraphs.push_back(fmt::format("A rough guess from smaller sizes is that a proof needs {}{}.",
                                     states.get<uint64_t>() > kMostTold ? "over " : "",
                                     counted(std::min(states.get<uint64_t>(), kMostTold), "state")));
  }
  if (survey.contains("may_be_any")) paragraphs.push_back(hint_of_length(survey.at("may_be_any")));
  return paragraphs;
}

}  // namespace ringcheck

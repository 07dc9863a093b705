#include "report/smaller_sizes.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "language/tables/settings.h"
#include "report/words.h"

namespace ringcheck {
namespace {

using Paragraphs = std::vector<std::string>;

std::string hint_of_length(const std::string& name) {
  return fmt::format("It runs for many laps, so `-D {}=any` may prove every length from far fewer states.",
                     name);
}

std::string guess_of_states(uint64_t states) {
  constexpr uint64_t kMostTold = 1'000'000'000'000;
  return fmt::format("A rough guess from smaller sizes is that a proof needs {}{}.",
                     states > kMostTold ? "over " : "", counted(std::min(states, kMostTold), "state"));
}

// That at smaller sizes is the plainer, if it has both.
Paragraphs violation_told(const Survey& survey) {
  const std::optional<SmallerViolation>& found = survey.violation ? survey.violation : survey.near_wrap;
  if (!found) return {};
  const std::string what = fmt::format("it has a violation ({}) at depth {}: {}", name_of(found->kind),
                                       found->depth, options_of_sizes(found->sizes));
  Paragraphs paragraphs = {
      survey.violation
          ? fmt::format("At these smaller sizes {}. That is no verdict on your sizes. For its trace, check "
                        "the variant "
                        "with those options.",
                        what)
          : fmt::format("If its wide counters {}, {}. For its trace, check the variant with those options.",
                        found->sizes.contains(std::string(kWrapDefine))
                            ? "start near their wrap"
                            : "have a small modulus, so that they wrap",
                        what)};
  paragraphs.insert(paragraphs.end(), found->summary.begin(), found->summary.end());
  return paragraphs;
}

nlohmann::json smaller_json(const SmallerViolation& found) {
  return {{"sizes", found.sizes},
          {"kind", name_of(found.kind)},
          {"depth", found.depth},
          {"message", found.message},
          {"summary", found.summary}};
}

// By the rule of three.
std::string what_runs_rule_out(uint64_t runs) {
  constexpr uint64_t kLeastRunsThatTell = 30;
  const std::string met = fmt::format("At your sizes, {} met no violation.", counted(runs, "random run"));
  if (runs < kLeastRunsThatTell) return met + " So few rule out nothing.";
  return fmt::format(
      "{} With 95% confidence, they would have met a bug that shows in one such run of {}. Rarer bugs exist.",
      met, with_commas(runs / 3));
}

// Beside a violation at the job's own sizes, only a shorter trace is news.
Paragraphs sentences_of(const Survey& survey, bool has_violation) {
  const std::optional<SmallerViolation>& found = survey.violation;
  if (has_violation) {
    if (!found) return {};
    return {fmt::format("For a trace at smaller sizes, with a violation ({}) at depth {}, check it with {}.",
                        name_of(found->kind), found->depth, options_of_sizes(found->sizes))};
  }
  Paragraphs paragraphs = violation_told(survey);
  if (!found && !survey.clean.empty()) {
    paragraphs.push_back(
        fmt::format("A whole search met no violation with {}, which keep the order and the divisibility of "
                    "your sizes. That proves nothing of yours.",
                    options_of_sizes(survey.clean.back())));
  }
  if (survey.runs != 0) paragraphs.push_back(what_runs_rule_out(survey.runs));
  if (!survey.never_seen.empty())
    paragraphs.push_back(fmt::format("Those runs never saw: {}.", fmt::join(survey.never_seen, "; ")));
  return paragraphs;
}

Paragraphs advice_of(const Survey& survey, bool has_violation) {
  Paragraphs paragraphs;
  if (has_violation) return paragraphs;
  if (survey.states != 0 && !survey.violation) paragraphs.push_back(guess_of_states(survey.states));
  if (!survey.length.empty() && !survey.violation) paragraphs.push_back(hint_of_length(survey.length));
  return paragraphs;
}

}  // namespace

std::string options_of_sizes(const nlohmann::json& sizes) {
  std::vector<std::string> options;
  for (const auto& [name, value] : sizes.items())
    options.push_back(fmt::format("-D {}={}", name, value.dump()));
  return fmt::format("`{}`", fmt::join(options, " "));
}

Paragraphs survey_news(const Survey& survey) {
  Paragraphs paragraphs = violation_told(survey);
  if (!paragraphs.empty()) return paragraphs;
  if (survey.is_out_of_reach) {
    paragraphs.push_back(
        guess_of_states(survey.states) +
        " That is far beyond the job's limit on states, so a search may well end `incomplete`.");
  }
  if (!survey.length.empty()) paragraphs.push_back(hint_of_length(survey.length));
  return paragraphs;
}

nlohmann::json survey_json(const Survey& survey, bool has_violation) {
  Paragraphs sentences = sentences_of(survey, has_violation);
  sentences.insert(sentences.end(), survey.untried.begin(), survey.untried.end());
  nlohmann::json json = {{"estimated_states", nullptr},
                         {"no_violation", survey.clean},
                         {"violation", nullptr},
                         {"runs_at_full_size", survey.runs},
                         {"never_seen", survey.never_seen},
                         {"sentences", sentences},
                         {"advice", advice_of(survey, has_violation)}};
  if (!survey.length.empty() && !survey.violation) json["may_be_any"] = survey.length;
  if (survey.states != 0) json["estimated_states"] = survey.states;
  if (survey.violation) json["violation"] = smaller_json(*survey.violation);
  if (survey.near_wrap) json["near_wrap"] = smaller_json(*survey.near_wrap);
  return json;
}

}  // namespace ringcheck

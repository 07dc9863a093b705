// survey_bench FILE [NAME=VALUE...]: what a survey of a variant's smaller sizes gives, and its processor
// time.
#include <fmt/format.h>

#include <ctime>
#include <nlohmann/json.hpp>

#include "job/sizes/survey.h"
#include "language/frontend.h"

int main(int count, char** words) {
  using namespace ringcheck;
  const std::vector<std::string> arguments(words + 1, words + count);
  std::map<std::string, std::string> defines;
  for (const std::string& define : std::span(arguments).subspan(1))
    defines[define.substr(0, define.find('='))] = define.substr(define.find('=') + 1);
  const Program program = build_program(load_variant(arguments[0], defines));
  const Survey survey = is_worth_a_survey(program) ? survey_sizes(program) : Survey();
  nlohmann::json json = survey_json(survey, false);
  json["work_per_state"] = survey.work_per_state;
  json["seconds"] = static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
  fmt::print("{}\n", json.dump());
}

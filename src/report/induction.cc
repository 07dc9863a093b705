#include "report/induction.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "report/smaller_sizes.h"
#include "report/words.h"

namespace ringcheck {

nlohmann::json induction_json(const Induction& induction) {
  if (!induction.is_proof()) return {{"why_not", induction.why_not}, {"effort", induction.effort}};
  return {{"why_not", nullptr},
          {"effort", induction.effort},
          {"control_states", induction.controls},
          {"mapped_runs", induction.mapped_runs},
          {"smaller_sizes", induction.smaller},
          {"smaller_states", induction.smaller_states},
          {"runs_at_full_size", induction.runs}};
}

std::string method_of(const nlohmann::json& job) {
  const auto method = job.find("method");
  return method != job.end() && method->is_string() ? method->get<std::string>() : "";
}

std::string states_or_induction(std::string_view method, std::string states) {
  return method == kInductionMethod ? "by induction" : std::move(states);
}

std::string induction_text(const nlohmann::json& induction) {
  if (const nlohmann::json& why = induction.at("why_not"); !why.is_null())
    return fmt::format("There is no proof by induction: {}.", why.get<std::string>());
  return fmt::format(
      "An invariant of {} holds of every state. What it covered is from {} with {}, and from {}.",
      counted(induction.at("control_states"), "case"), counted(induction.at("smaller_states"), "state"),
      options_of_sizes(induction.at("smaller_sizes")),
      counted(induction.at("runs_at_full_size"), "random run"));
}

}  // namespace ringcheck

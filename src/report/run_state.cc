#include "report/run_state.h"

#include <nlohmann/json.hpp>

namespace ringcheck {

void to_json(nlohmann::json& object, const RunState& state) {
  object = {{"user", state.user},       {"run", state.run},
            {"records", state.records}, {"started_at", state.started_at},
            {"origins", state.origins}, {"replaced", nlohmann::json::array()},
            {"missing", state.missing}};
  for (const uint64_t job : state.replaced) object["replaced"].push_back(std::to_string(job));
}

void from_json(const nlohmann::json& object, RunState& state) {
  state = {.user = object.at("user"),
           .run = object.at("run"),
           .records = object.at("records"),
           .started_at = object.at("started_at"),
           .origins = object.at("origins"),
           .missing = object.at("missing")};
  for (const nlohmann::json& job : object.at("replaced"))
    state.replaced.insert(std::stoull(job.get<std::string>()));
}

}  // namespace ringcheck

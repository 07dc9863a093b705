#include "job/second_search.h"

#include <fmt/core.h>

#include <map>
#include <nlohmann/json.hpp>

#include "language/frontend.h"
#include "language/length/length.h"
#include "reference/checker/second_search.h"

namespace ringcheck {
namespace {

using nlohmann::json;

Result with_trace(json result, const Program& program, const Trace& trace,
                  const json& more = json::object()) {
  Result found = make_result(program, trace);
  json violation = parse_result(found.json).at("violation");
  violation.update(more);
  fall_back_on(result, std::move(violation));
  return {json_line(result), std::move(found.trace)};
}

}  // namespace

Result after_second_search(Result safe, const Program& program) {
  if (!has_any_length(program)) {
    const std::optional<Trace> trace = search_literally(program);
    return trace ? with_trace(parse_result(safe.json), program, *trace) : safe;
  }
  std::map<int64_t, Program> lengths;
  for (const int64_t length : {least_length(program), least_length(program) + 1, telling_length(program)}) {
    if (std::optional<Program> fixed = program_at_length(program, length))
      lengths.emplace(length, std::move(*fixed));
  }
  for (const auto& [length, fixed] : lengths) {
    if (const std::optional<Trace> trace = search_literally(fixed, lengths.size())) {
      json result = parse_result(safe.json);
      result["length"].update({{"searched", length}, {"skipped", true}});
      return with_trace(result, fixed, *trace,
                        {{"with", fmt::format("{}={}", length_name(program), length)}});
    }
  }
  return safe;
}

}  // namespace ringcheck

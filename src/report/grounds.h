// What a verdict rests on: the keys `bounds`, `assumptions` and `coverage` of a result. Thread-safe.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "language/program.h"

namespace ringcheck {

// `reached` has a flag for each of Program::points.
nlohmann::json bounds_json(const Program& program, const std::vector<bool>& reached);
nlohmann::json assumptions_json(const Program& program, const std::vector<bool>& reached);

// `complete` says that the search met every state, so that what it did not reach cannot be reached.
nlohmann::json coverage_json(const Program& program, const std::vector<bool>& reached, bool complete);

}  // namespace ringcheck

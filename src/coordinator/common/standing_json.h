#pragma once

#include <nlohmann/json.hpp>

#include "coordinator/common/standing.h"

namespace ringcheck::coordinator {

// A pair, since the notes must fit in a sector.
inline void to_json(nlohmann::json& json, const LogPosition& place) { json = {place.length, place.last_id}; }
inline void from_json(const nlohmann::json& json, LogPosition& place) { place = {json.at(0), json.at(1)}; }

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Standing, round_ms, cold_ms, asked_ms, keeper, benched,
                                                behind, outlived, moved_ms, missed)

}  // namespace ringcheck::coordinator

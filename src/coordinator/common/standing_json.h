#pragma once

#include <nlohmann/json.hpp>

#include "coordinator/common/standing.h"

namespace ringcheck::coordinator {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Standing, round_ms, cold_ms, asked_ms, keeper, benched,
                                                behind, outlived, moved_ms)

}  // namespace ringcheck::coordinator

// The last resort of a walk back whose waypoints are lost, when no group has the room to make them again.
//
// It takes all that is left of the trail as one hop from the initial state, which needs only a beam's memory.
// The hop has as many steps as the trail's level, so the trace is a shortest one. But it may be another than
// the walk would have found, and the beam may miss it. Thread-safe.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <stop_token>
#include <string_view>

#include "compiler/model.h"
#include "search/outcome.h"

namespace ringcheck::search {

// `identity` is as in MemberConfig, and `walk` as in MemberStatus. Gives the search's outcome, with the whole
// path.
std::optional<SearchOutcome> leap(const Model& model, std::string_view identity,
                                  std::span<const uint8_t> walk, const std::stop_token& stop = {});

}  // namespace ringcheck::search

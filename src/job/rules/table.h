// Takes an outcome through the plan's rules. Thread-safe.
#pragma once

#include <memory>

#include "job/rules/turn.h"

namespace ringcheck::rules {

inline constexpr std::string_view kWrapName = "wrap";
inline constexpr std::string_view kSurveyName = "survey";

// Gives the stage that follows, or nothing if the turn's verdict is the job's.
std::shared_ptr<const Stage> follow(Turn& turn);

// Likewise for a stage whose search is made alone, which this makes.
std::shared_ptr<const Stage> search_alone(Turn& turn);

// Why that search is made, as "to look for fair cycles".
std::string_view purpose_of_alone(std::string_view name);

}  // namespace ringcheck::rules

// Literal steps as a trace file spells them. Thread-safe. Reading throws ReplayError.
#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "reference/fabric/step.h"

namespace ringcheck {

[[noreturn]] void reject_trace(std::string_view why);

// "KIND ACTOR WHICH REQUEST", without trailing zeros after ACTOR.
std::string step_text(Step step);
Step parse_step(std::string_view text);

// A line for each group, in which a comma follows each step; compressed, and then in base64.
std::string pack_groups(const std::vector<std::vector<Step>>& groups);

// Calls `take` with each step in turn, for as long as it gives true, and says whether it always did.
bool each_packed_step(std::string_view block, const std::function<bool(Step)>& take);

size_t count_packed_groups(std::string_view block);

}  // namespace ringcheck

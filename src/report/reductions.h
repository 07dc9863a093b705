// The reductions that a search did without, as the `reductions_off` of docs/results.md and as text.
// Thread-safe.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>

#include "merge/reductions.h"
#include "report/words.h"

namespace ringcheck {

// It adds no key if there are none.
void add_reductions_off(nlohmann::json& job, std::span<const ReductionOff> all);

// Empty unless the job has a profile, or so many states that its time matters.
std::string reductions_text(const nlohmann::json& job, const TextStyle& style);

}  // namespace ringcheck

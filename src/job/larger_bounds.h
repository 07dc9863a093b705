// Searches a safe variant again, briefly, with more room where `depth` or a bound that it states made a step
// wait. What it finds changes only the caveats. docs/design/methods.md has the argument. Thread-safe.
#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "job/default_bounds.h"

namespace ringcheck {

// One search: the settings that it raises, and the work that it may do, as Expansion::work.
struct LargerBounds {
  Bounds settings;
  uint64_t work = 0;
};

// The searches that a result calls for. None unless it is safe and names a bound.
std::vector<LargerBounds> larger_bounds_to_try(const nlohmann::json& result);

// The result of that search, with the defaults that the job has `raised`. Null if its work ran out, or if a
// job would go on from there. It generates code, so it belongs in a child process. Throws InputError if the
// larger bounds pass a limit of the language.
nlohmann::json search_with(Variant variant, Bounds raised, const LargerBounds& larger);

// Adds what search_with() found to the key `larger_bounds` of `result`, and rewrites the caveats.
void add_finding(nlohmann::json& result, const LargerBounds& larger, const nlohmann::json& found);

}  // namespace ringcheck

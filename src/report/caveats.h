// Reads from a result what its `safe` did not cover. Thread-safe.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

namespace ringcheck {

// Sentences on what weakens a `safe` result: none for any other result, or if nothing does.
std::vector<std::string> caveats(const nlohmann::json& result);

// The `-D` options that repeat the search of an item of `larger_bounds`.
std::string options_of_larger(const nlohmann::json& larger);

// The names of the words and variables that wrapped, or that did not. Results before 0.3.0 name none.
std::vector<std::string> mods_that(const nlohmann::json& coverage, bool wrapped);

}  // namespace ringcheck

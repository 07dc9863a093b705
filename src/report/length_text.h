// What a result says about a length of `any`. Both functions give nothing for any other job. Thread-safe.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace ringcheck {

// What follows the verdict: "for every MESSAGES", "for every N at which Tail.sent fits 61 bits", or "with
// N=7".
std::string length_phrase(const nlohmann::json& job);

// A sentence on the other lengths.
std::string length_note(const nlohmann::json& job);

}  // namespace ringcheck

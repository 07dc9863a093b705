// A result as JSON and as text. A deep one is nearly all `levels`, which would take ten times the memory as a
// list. So in JSON they may be a string: the text between their brackets. Thread-safe.
#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>

namespace ringcheck {

// Its `levels` are such a string, unless there are none.
nlohmann::json parse_result(const std::string& text);

// The value of `levels`.
nlohmann::json levels_json(std::span<const uint64_t> widths);

// Any value on one line, in ASCII, so that it is harmless on a terminal. A result's `levels` become a list.
std::string json_line(const nlohmann::json& value);

}  // namespace ringcheck

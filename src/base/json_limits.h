// A JSON value costs far more memory than its text, so text from outside is measured before anything is
// built.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace ringcheck {

// The limit that the text passes, such as "is nested more than 16 deep". Bad syntax is left to the parser.
std::optional<std::string> json_excess(std::string_view text, size_t max_depth, size_t max_values = SIZE_MAX);

}  // namespace ringcheck

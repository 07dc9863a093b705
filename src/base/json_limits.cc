#include "base/json_limits.h"

#include <fmt/format.h>

namespace ringcheck {

// A value is the whole text, the first in a container, or follows a comma. An empty container counts twice.
std::optional<std::string> json_excess(std::string_view text, size_t max_depth, size_t max_values) {
  // The parser would take it for the end of the text.
  if (text.find('\0') != std::string_view::npos) return "holds a NUL byte";
  size_t depth = 0;
  size_t values = 1;
  bool quoted = false;
  for (size_t at = 0; at < text.size(); ++at) {
    const char next = text[at];
    if (next == '"') {
      quoted = !quoted;
    } else if (quoted) {
      at += next == '\\' ? 1 : 0;
    } else if (next == ']' || next == '}') {
      depth -= depth > 0 ? 1 : 0;
    } else if (next == '[' || next == '{' || next == ',') {
      depth += next == ',' ? 0 : 1;
      if (depth > max_depth) return fmt::format("is nested more than {} deep", max_depth);
      if (++values > max_values) return fmt::format("holds more than {} values", max_values);
    }
  }
  return std::nullopt;
}

}  // namespace ringcheck

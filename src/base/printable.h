// Makes users' text harmless on a terminal. Thread-safe.
#pragma once

#include <string>
#include <string_view>

namespace ringcheck {

// `text` on one line: control characters, marks that reorder text, and bytes that are not UTF-8 are written
// as \xNN. A tab becomes a space.
std::string printable(std::string_view text);

// The same, but it keeps line feeds and tabs.
std::string printable_lines(std::string_view text);

}  // namespace ringcheck

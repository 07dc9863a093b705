// Source text as bytes: encodings, line endings and what is safe to print.
#pragma once

#include <string>
#include <string_view>

namespace ringcheck::language {

constexpr bool continues_character(char byte) { return (static_cast<unsigned char>(byte) & 0xc0U) == 0x80; }

// Valid UTF-8 with LF line endings and no byte order mark. A byte that is not UTF-8 becomes '?', so a comment
// saved in Latin-1 does no harm. The result is never longer than `text`.
std::string normalized(std::string_view text);

// Valid UTF-8 in which each control character but the tab has become '?'.
std::string printable(std::string_view text);

}  // namespace ringcheck::language

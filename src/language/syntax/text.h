// Source text as bytes: encodings and line endings.
#pragma once

#include <string>
#include <string_view>

namespace ringcheck::language {

constexpr bool continues_character(char byte) { return (static_cast<unsigned char>(byte) & 0xc0U) == 0x80; }

// Valid UTF-8 with LF line endings and no byte order mark. A byte that is not UTF-8 becomes U+FFFD, so a
// comment saved in Latin-1 does no harm.
std::string normalized(std::string_view text);

}  // namespace ringcheck::language

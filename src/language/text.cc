#include "language/text.h"

#include <array>
#include <cstdint>

namespace ringcheck::language {
namespace {

struct Character {
  char32_t code = 0;
  size_t bytes = 0;  // 0 if the text does not start with valid UTF-8.
};

Character decode(std::string_view text) {
  const auto lead = static_cast<uint8_t>(text[0]);
  if (lead < 0x80) {
    return {lead, 1};
  }
  const size_t bytes = lead >= 0xf0 ? 4 : lead >= 0xe0 ? 3 : 2;
  if (lead < 0xc0 || lead > 0xf4 || text.size() < bytes) {
    return {};
  }
  char32_t code = lead & (0x7fU >> bytes);
  for (size_t i = 1; i < bytes; ++i) {
    if (!continues_character(text[i])) {
      return {};
    }
    code = code << 6U | (static_cast<uint8_t>(text[i]) & 0x3fU);
  }
  constexpr std::array<char32_t, 5> kLeast = {0, 0, 0x80, 0x800, 0x10000};
  const bool valid = code >= kLeast[bytes] && code <= 0x10ffff && (code < 0xd800 || code > 0xdfff);
  return valid ? Character{code, bytes} : Character{};
}

// C0 and C1 controls, and the marks that reorder a line on the screen.
bool is_control(char32_t code) {
  return (code < 0x20 && code != '\t') || (code >= 0x7f && code < 0xa0) ||
         (code >= 0x202a && code <= 0x202e) || (code >= 0x2066 && code <= 0x2069);
}

}  // namespace

std::string normalized(std::string_view text) {
  while (text.starts_with("\xef\xbb\xbf")) {
    text.remove_prefix(3);
  }
  std::string result;
  while (!text.empty()) {
    size_t bytes = decode(text).bytes;
    if (bytes == 0) {
      result += '?';
      bytes = 1;
    } else if (text[0] == '\r') {
      result += '\n';
      bytes = text.starts_with("\r\n") ? 2 : 1;
    } else {
      result += text.substr(0, bytes);
    }
    text.remove_prefix(bytes);
  }
  return result;
}

std::string printable(std::string_view text) {
  std::string result;
  while (!text.empty()) {
    const Character character = decode(text);
    result += character.bytes == 0 || is_control(character.code) ? "?" : text.substr(0, character.bytes);
    text.remove_prefix(character.bytes == 0 ? 1 : character.bytes);
  }
  return result;
}

}  // namespace ringcheck::language

#include "base/printable.h"

#include <fmt/core.h>

#include <array>
#include <cstdint>

namespace ringcheck {
namespace {

// The bytes of the character that starts `text`, or 0 if it is malformed or could steer a terminal.
size_t harmless_bytes(std::string_view text) {
  const auto lead = static_cast<uint8_t>(text[0]);
  if (lead < 0x80) return lead >= 0x20 && lead != 0x7f ? 1 : 0;
  const size_t bytes = lead >= 0xf0 ? 4 : lead >= 0xe0 ? 3 : 2;
  if (lead < 0xc2 || lead > 0xf4 || text.size() < bytes) return 0;
  uint32_t code = lead & (0x7fU >> bytes);
  for (const char c : text.substr(1, bytes - 1)) {
    if ((c & 0xc0) != 0x80) return 0;
    code = code << 6 | (c & 0x3f);
  }
  constexpr std::array<uint32_t, 5> kLeast = {0, 0, 0xa0, 0x800, 0x10000};  // 0x80 to 0x9f are controls.
  const bool no_character = code > 0x10ffff || (code >= 0xd800 && code <= 0xdfff) || (code | 1) == 0xffff;
  const bool reorders = (code >= 0x2028 && code <= 0x202e) || (code >= 0x2066 && code <= 0x2069);
  return code < kLeast[bytes] || no_character || reorders ? 0 : bytes;
}

std::string escape(std::string_view text, bool keep_layout) {
  std::string out;
  while (!text.empty()) {
    const size_t bytes = harmless_bytes(text);
    if (bytes > 0) {
      out += text.substr(0, bytes);
    } else if (keep_layout && (text[0] == '\n' || text[0] == '\t')) {
      out += text[0];
    } else if (text[0] == '\t') {
      out += ' ';
    } else {
      out += fmt::format("\\x{:02x}", static_cast<uint8_t>(text[0]));
    }
    text.remove_prefix(bytes > 0 ? bytes : 1);
  }
  return out;
}

}  // namespace

std::string printable(std::string_view text) { return escape(text, false); }

std::string printable_lines(std::string_view text) { return escape(text, true); }

}  // namespace ringcheck

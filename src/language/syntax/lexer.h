// Splits normalized source text into tokens. Keywords are plain words here: the parser knows them by context.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "language/program.h"

namespace ringcheck::language {

struct Token {
  enum Kind : uint8_t { kWord, kNumber, kString, kSymbol, kEnd };
  Kind kind = kEnd;
  std::string text;  // A string's is without its quotes and escapes.
  Location where;
  uint32_t columns = 0;  // Its width in the source.
};

// The last token is kEnd. Throws SourceError.
std::vector<Token> tokenize(std::string_view text, uint32_t file);

// The value of a decimal or 0x literal with an optional minus sign, or nothing if it is malformed or does not
// fit. A 0x literal may use all 64 bits.
std::optional<int64_t> parse_integer(std::string_view text);

}  // namespace ringcheck::language

#include "language/syntax/lexer.h"

#include <algorithm>
#include <array>
#include <charconv>

#include "base/printable.h"
#include "language/limits.h"
#include "language/syntax/diagnostics.h"

namespace ringcheck::language {
namespace {

constexpr std::array<std::string_view, 13> kLongSymbols = {
    "<->", "->", "..", "<<", ">>", "<=", ">=", "==", "!=", "&&", "||", "+=", "-="};
constexpr std::string_view kShortSymbols = "+-*/%&|^~!<>=?:;,.(){}[]";

bool is_digit(char c) { return c >= '0' && c <= '9'; }
bool is_in_word(char c) {
  return is_digit(c) || c == '_' || (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z');
}

class Lexer {
 public:
  Lexer(std::string_view text, uint32_t file) : rest_(text), at_{file, 1, 1} {}

  std::vector<Token> run() {
    std::vector<Token> tokens;
    Location end = at_;
    for (skip_blanks(); !rest_.empty(); skip_blanks()) {
      Token token = is_in_word(rest_[0]) ? word() : rest_[0] == '"' ? string() : symbol();
      token.columns = at_.column - token.where.column;
      tokens.push_back(std::move(token));
      end = at_;
    }
    tokens.push_back({Token::kEnd, "", end});
    return tokens;
  }

 private:
  std::string_view take(size_t bytes) {
    const std::string_view taken = rest_.substr(0, bytes);
    for (const char byte : taken) {
      if (byte == '\n') {
        ++at_.line;
        at_.column = 1;
      } else if (!continues_character(byte)) {
        ++at_.column;
      }
    }
    rest_.remove_prefix(taken.size());
    return taken;
  }

  void skip_blanks() {
    while (true) {
      take(rest_.find_first_not_of(" \t\n\f\v"));
      if (rest_.starts_with("//")) {
        take(rest_.find('\n'));
      } else if (rest_.starts_with("/*")) {
        const size_t end = rest_.find("*/", 2);
        if (end == std::string_view::npos) {
          refuse(at_, "this comment has no closing '*/'");
        }
        take(end + 2);
      } else {
        return;
      }
    }
  }

  Token word() {
    const Location where = at_;
    const auto bytes = std::ranges::find_if_not(rest_, is_in_word) - rest_.begin();
    const bool is_number = is_digit(rest_[0]);
    if (bytes > limits::kNameBytes) {
      refuse(where, "this {} is longer than the limit of {} characters", is_number ? "number" : "name",
             limits::kNameBytes);
    }
    return {is_number ? Token::kNumber : Token::kWord, std::string(take(bytes)), where};
  }

  Token string() {
    Token token{Token::kString, "", at_};
    take(1);
    while (!rest_.starts_with('"')) {
      if (rest_.empty() || rest_[0] == '\n') {
        refuse(token.where, "this string has no closing quote");
      }
      if (rest_.starts_with("\\\"") || rest_.starts_with("\\\\")) {
        take(1);
      }
      token.text += take(1);
    }
    take(1);
    if (std::ssize(token.text) > limits::kStringBytes) {
      refuse(token.where, "this string is longer than the limit of {} bytes", limits::kStringBytes);
    }
    token.text = printable(token.text);
    return token;
  }

  Token symbol() {
    const Location where = at_;
    for (const std::string_view symbol : kLongSymbols) {
      if (rest_.starts_with(symbol)) {
        return {Token::kSymbol, std::string(take(symbol.size())), where};
      }
    }
    if (kShortSymbols.find(rest_[0]) != std::string_view::npos) {
      return {Token::kSymbol, std::string(take(1)), where};
    }
    const std::string_view character(rest_.begin(),
                                     std::find_if_not(rest_.begin() + 1, rest_.end(), continues_character));
    refuse(where, "unexpected character '{}'{}", character,
           character.size() > 1 ? "; only comments and strings may hold characters outside ASCII" : "");
  }

  std::string_view rest_;
  Location at_;
};

}  // namespace

std::vector<Token> tokenize(std::string_view text, uint32_t file) { return Lexer(text, file).run(); }

std::optional<int64_t> parse_integer(std::string_view text) {
  const bool negative = text.starts_with('-');
  text.remove_prefix(negative ? 1 : 0);
  const bool hex = text.starts_with("0x") || text.starts_with("0X");
  text.remove_prefix(hex ? 2 : 0);
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value, hex ? 16 : 10);
  const uint64_t most = hex ? UINT64_MAX : uint64_t{INT64_MAX} + (negative ? 1 : 0);
  if (error != std::errc() || end != text.data() + text.size() || value > most) {
    return std::nullopt;
  }
  return static_cast<int64_t>(negative ? 0 - value : value);
}

}  // namespace ringcheck::language

#include "language/expect_lines.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <iterator>
#include <optional>
#include <span>
#include <sstream>

#include "base/error.h"
#include "language/syntax/diagnostics.h"
#include "language/syntax/imports.h"

namespace ringcheck {
namespace {

constexpr const char* kForms =
    "write `// expect: safe`, `// expect: violation KIND|KIND` or `// expect with NAME=VALUE: safe`, on a "
    "line of its own and in ASCII";

std::vector<std::string> words_of_line(const std::string& line) {
  std::string spaced;
  for (const char letter : line)
    spaced += letter == ':' ? " : " : std::string(1, letter == '|' ? ' ' : letter);
  std::istringstream stream(spaced);
  return {std::istream_iterator<std::string>(stream), {}};
}

bool is_verdict(const std::string& word) { return word == "safe" || word == "violation"; }

bool is_kind(const std::string& word) { return std::ranges::count(kViolationNames, word) > 0; }

bool is_like_verdict(const std::string& word) {
  std::vector<std::string> names = {"safe", "unsafe", "violation"};
  names.insert(names.end(), kViolationNames.begin(), kViolationNames.end());
  return std::ranges::count(names, word) > 0 || !language::suggestion(word, names).empty();
}

bool has_equals(const std::string& word) { return word.find('=') != std::string::npos; }

bool is_prose(const std::string& word) { return word != ":" && !has_equals(word) && !is_like_verdict(word); }

bool ends_in_block(std::string_view line, bool in_block) {
  while (!line.empty() && (in_block || !line.starts_with("//"))) {
    const bool is_mark = line.starts_with(in_block ? "*/" : "/*");
    if (is_mark) in_block = !in_block;
    line.remove_prefix(is_mark ? 2 : 1);
  }
  return in_block;
}

// Whether a comment gives a verdict after a word that is much like "expect". To skip one that was meant as an
// expectation would pass a test that never ran.
bool resembles_expectation(std::string comment) {
  // Text that was pasted from a page can have spaces that are not ASCII.
  std::ranges::transform(comment, comment.begin(),
                         [](unsigned char letter) { return letter < 0x80 ? std::tolower(letter) : ' '; });
  comment.erase(0, comment.find_first_not_of("/*! \t"));
  if (const size_t gap = comment.find_first_of(" =-"); gap != comment.npos)
    comment.erase(gap, comment.find_first_not_of(" =->", gap) - gap).insert(gap, 1, ' ');
  std::vector<std::string> words = words_of_line(comment);
  for (std::string& word : words) word.erase(word.find_last_not_of(".,;*/") + 1);
  std::erase(words, "");
  if (words.size() < 2 ||
      (!words[0].starts_with("expect") && language::suggestion(words[0], {"expect"}).empty()))
    return false;
  const auto rest = std::span(words).subspan(1);
  const auto exact = std::ranges::find_if(rest, is_verdict);
  if (exact != rest.begin() && exact != rest.end() && (exact[-1] == ":" || has_equals(exact[-1])))
    return true;
  const auto verdict = std::ranges::find_if(rest, is_like_verdict);
  const bool gives_verdict = verdict != rest.end() && std::find(verdict, rest.end(), ":") == rest.end();
  // A remark may follow what has the form of an expectation.
  const auto remark = std::ranges::find_if(
      rest, [](const std::string& word) { return is_prose(word) && word != "with" && word != "and"; });
  const bool has_colon = rest[0] == ":";
  const bool is_aside = remark != rest.end() && std::ispunct(remark->front()) != 0;
  if (gives_verdict && verdict < remark &&
      (std::any_of(rest.begin(), remark, has_equals) || (has_colon && is_aside)))
    return true;
  // "Expected" also describes variables, as in "expected state" and "expected: final value of x".
  const bool may_describe = words[0] == "expected";
  if (may_describe && rest.size() == 1)
    return is_verdict(rest[0]) || is_kind(rest[0]) || rest[0] == "unsafe" ||
           !language::suggestion(rest[0], {"violation"}).empty();
  if (!may_describe && has_colon && rest.size() > 1 && is_kind(rest[1])) return true;
  // Kinds are everyday words, so a sentence that merely has one is prose. A define may have its "with".
  return gives_verdict &&
         std::ranges::count_if(rest, is_prose) <= (std::ranges::any_of(rest, has_equals) ? 1 : 0);
}

// Nothing if the comment is prose that happens to start with "expect".
std::optional<ExpectLine> parse_expect_comment(const std::string& comment) {
  const std::vector<std::string> words = words_of_line(comment);
  if (words.size() < 2 || words[0] != "expect") return std::nullopt;
  const auto colon = std::ranges::find(words, ":");
  if (words[1] != ":" && words[1] != "with" && !is_verdict(words[1]) &&
      words[1].find('=') == std::string::npos)
    return std::nullopt;
  if (words.end() - colon < 2 || (words[1] != ":" && words[1] != "with") || !is_verdict(colon[1])) {
    throw InputError(kForms);
  }
  ExpectLine expected{.safe = colon[1] == "safe"};
  for (auto word = words.begin() + 2; word < colon; ++word) {
    const size_t equals = word->find('=');
    if (equals == 0 || equals >= word->size() - 1)
      throw InputError(fmt::format("write `{}` as NAME=VALUE", *word));
    if (!expected.defines.emplace(word->substr(0, equals), word->substr(equals + 1)).second)
      throw InputError(fmt::format("{} is set twice", word->substr(0, equals)));
  }
  for (auto word = colon + 2; word < words.end(); ++word) {
    if (expected.safe) throw InputError("nothing may follow `safe`");
    const size_t kind = std::ranges::find(kViolationNames, *word) - kViolationNames.begin();
    if (kind == kViolationNames.size())
      throw InputError(
          fmt::format("`{}` is not one of the kinds {}", *word, fmt::join(kViolationNames, ", ")));
    expected.kinds.insert(static_cast<ViolationKind>(kind));
  }
  return expected;
}

}  // namespace

Sweep ExpectLine::sweep() const {
  std::vector<std::string> options;
  options.reserve(defines.size());
  for (const auto& [name, values] : defines) options.push_back(fmt::format("{}={}", name, values));
  return parse_sweep(options);
}

std::vector<ExpectLine> parse_expect_lines(const std::string& file, const std::string& text) {
  std::vector<ExpectLine> all;
  std::istringstream lines(language::normalized(text));
  size_t number = 1;
  bool in_block = false;
  for (std::string line; std::getline(lines, line); ++number) {
    const size_t start = std::min(line.find("//"), line.find("/*"));
    const bool is_whole_line =
        start != line.npos && start == line.find_first_not_of(" \t") && line[start + 1] == '/';
    const std::string comment = start != line.npos ? line.substr(start + 2) : in_block ? line : "";
    in_block = ends_in_block(line, in_block);
    try {
      if (std::optional<ExpectLine> expected = is_whole_line ? parse_expect_comment(comment) : std::nullopt) {
        all.push_back(std::move(*expected));
      } else if (resembles_expectation(comment)) {
        throw InputError(kForms);
      }
    } catch (const InputError& error) {
      throw InputError(
          fmt::format("{}:{}:{}: error: {}", file, number, start == line.npos ? 1 : start + 1, error.what()));
    }
  }
  if (all.empty()) throw InputError(fmt::format("{}: error: it has no line such as `// expect: safe`", file));
  return all;
}

}  // namespace ringcheck

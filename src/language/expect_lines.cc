#include "language/expect_lines.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <iterator>
#include <optional>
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

// It can follow a verdict, and is no noun that the verdict describes, as "reuse" is in "safe reuse".
bool is_link(const std::string& word) {
  static const std::vector<std::string> kLinks = words_of_line(
      "a after an and as at be because before but by due even for forever from here if in on once only or "
      "since "
      "so though to under unless until via when where while with without");
  return std::isalpha(word[0]) == 0 || has_equals(word) || std::ranges::count(kLinks, word) > 0;
}

bool is_prose(const std::string& word) { return !is_link(word) && !is_like_verdict(word); }

// In lower case and without stops. An `=`, a dash or an arrow after the first becomes a colon.
std::vector<std::string> words_of_comment(std::string comment) {
  // Text that was pasted from a page can have spaces that are not ASCII.
  std::ranges::transform(comment, comment.begin(), [](unsigned char letter) {
    return letter < 0x80 && letter != '`' && letter != '"' ? std::tolower(letter) : ' ';
  });
  comment.erase(0, comment.find_first_not_of("/*!@# \t"));
  if (const size_t gap = comment.find_first_of(" =-"); gap != comment.npos) {
    const size_t end = comment.find_first_not_of(" =->", gap);
    comment.replace(gap, end - gap, comment.find_first_not_of(' ', gap) == end ? " " : ":");
  }
  std::vector<std::string> words = words_of_line(comment);
  for (std::string& word : words) word.erase(word.find_last_not_of(".,;!*/") + 1);
  std::erase(words, "");
  return words;
}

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
bool resembles_expectation(const std::string& comment) {
  const std::vector<std::string> words = words_of_comment(comment);
  if (words.size() < 2 ||
      (!words[0].starts_with("expect") && language::suggestion(words[0], {"expect"}).empty()))
    return false;
  const bool has_prose = std::any_of(words.begin() + 1, words.end(), is_prose);
  const bool has_define = std::ranges::any_of(words, has_equals);
  // "Expected" also describes variables, as in "expected state" and "expected: final value of x".
  const bool may_describe = words[0] == "expected";
  for (auto word = words.begin() + 1; word != words.end(); ++word) {
    const bool is_first = word == words.begin() + 1;
    const bool is_last = word + 1 == words.end();
    if (!is_like_verdict(*word) || (is_first && !is_last && word[1] == ":")) continue;
    const bool is_meant = is_verdict(*word) || is_kind(*word) || *word == "unsafe" ||
                          !language::suggestion(*word, {"violation"}).empty();
    const bool describes_next = !is_last && is_prose(word[1]);
    const bool follows_colon = word[-1] == ":";
    if (!has_prose && (is_meant || has_define || (is_last && !(may_describe && is_first)))) return true;
    if (is_meant && (is_first || follows_colon || has_equals(word[-1])) && !describes_next) return true;
    if (is_meant && (follows_colon || has_equals(word[-1])) && *word != "final" && *word != "range")
      return true;
    if (follows_colon && (has_equals(word[-2]) || (word == words.begin() + 2 && !may_describe))) return true;
  }
  return false;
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

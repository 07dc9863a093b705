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

using Word = std::vector<std::string>::const_iterator;

bool is_among(const std::string& word, const std::string& list) {
  return std::ranges::count(words_of_line(list), word) > 0;
}

bool is_kind(const std::string& word) { return std::ranges::count(kViolationNames, word) > 0; }

bool is_near(const std::string& word, const std::string& name) {
  return word == name || !language::suggestion(word, {name}).empty();
}

// These say how a check ends. The other kinds, such as "range", are everyday words.
constexpr const char* kOutcomes = "safe unsafe violation deadlock stuck starved overrun assertion";

const std::vector<std::string>& verdict_names() {
  static const auto kNames = words_of_line(fmt::format("{} {}", kOutcomes, fmt::join(kViolationNames, " ")));
  return kNames;
}

// The verdict or kind that it spells, or nothing. Letters may be swapped or missing. A wrong letter more
// often makes another word, as "same" is.
std::string name_spelt_by(const std::string& word) {
  for (const std::string& name : verdict_names()) {
    const auto is_of_name = [&](char letter) {
      return std::ranges::count(word, letter) <= std::ranges::count(name, letter);
    };
    const bool may_be_slip = word.size() == name.size() || (word.size() + 1 == name.size() &&
                                                            word[0] == name[0] && word.back() == name.back());
    if (may_be_slip && is_near(word, name) && std::ranges::all_of(word, is_of_name)) return name;
  }
  return "";
}

bool is_like_verdict(const std::string& word) {
  return std::ranges::any_of(verdict_names(), [&](const std::string& name) { return is_near(word, name); });
}

bool has_equals(const std::string& word) { return word.find('=') != std::string::npos; }

bool introduces_verdict(const std::string& word) { return word == ":" || has_equals(word); }

// An expectation has such words beside its verdict. It must not be the comment's first.
bool is_of_form(Word word, Word end) {
  return introduces_verdict(*word) || is_near(*word, "with") || *word == "and" || word[-1] == "=" ||
         (word + 1 != end && word[1] == "=") ||
         (word + 1 != end && has_equals(word[1]) && is_among(*word, "at for if when"));
}

// It can follow a verdict, and is no noun that the verdict describes, as "reuse" is in "safe reuse".
bool is_link(const std::string& word) {
  return std::isalpha(word[0]) == 0 || has_equals(word) || is_kind(word) ||
         is_among(word,
                  "a after an and as at be because before but by due even for forever from here if in on "
                  "once only or since so though to under unless until via when where while with without");
}

constexpr const char* kUsualTags = "fixme todo xxx";
constexpr const char* kOtherWords =
    "aspect effect eject elect erect exact excerpt exec exempt exert expel expend expert export extent "
    "inspect "
    "respect suspect";
constexpr const char* kLetters = "abcdefghijklmnopqrstuvwxyz";

// Text that was pasted from a page can have spaces that are not ASCII.
std::string in_plain_lower_case(std::string comment) {
  std::ranges::transform(comment, comment.begin(), [](unsigned char letter) {
    return letter < 0x80 && letter != '`' && letter != '"' && letter != '\'' ? std::tolower(letter) : ' ';
  });
  return comment;
}

// What follows the word at `start`, if that is a tag: "todo", "note", or a word that is set off as in "NB",
// "@ada", "ada:", "[ada]", "ada -" and "bug(12)". `plain` is `comment` in lower case.
std::string_view behind_tag(std::string_view plain, std::string_view comment, size_t start) {
  const std::string word(plain.substr(start, plain.find_first_not_of(kLetters, start) - start));
  const std::string_view rest = plain.substr(start + word.size());
  if (rest.starts_with('(') || rest.starts_with('['))
    return rest.substr(std::min(rest.find_first_of(")]"), rest.size()));
  const bool is_capitals = word.size() > 1 && !is_link(word) &&
                           comment.substr(start, word.size()).find_first_of(kLetters) == comment.npos;
  const std::string_view gap = rest.substr(0, rest.find_first_of(kLetters));
  const bool is_tag = is_among(word, kUsualTags) || word == "note" || is_capitals ||
                      gap.find_first_of(":-]") != gap.npos || plain.substr(0, start).ends_with('@');
  return is_tag ? rest : std::string_view();
}

// Of a text that starts with a word, without stops. Any other mark behind that word becomes a colon.
std::vector<std::string> words_of_comment(std::string_view text) {
  std::string head(text.substr(0, text.find_first_not_of(fmt::format("{}0123456789_", kLetters))));
  text.remove_prefix(head.size());
  const std::string_view gap = text.substr(0, text.find_first_of(fmt::format("{}0123456789", kLetters)));
  std::string spaced = gap.find_first_not_of(" \t.,;") == gap.npos ? " " : ":";
  for (const std::string& outcome : words_of_line(kOutcomes)) {
    if (head.starts_with("expect") && head.ends_with(outcome)) head = "expect " + outcome;
  }
  for (const char letter : text.substr(gap.size())) spaced += letter == '(' ? " (" : std::string(1, letter);
  std::vector<std::string> words = words_of_line(head + spaced);
  for (std::string& word : words) word.erase(word.find_last_not_of(".,;!?*/)]}>") + 1);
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

// Whether `safe` or `violation` stands where an expectation has it.
bool has_exact_verdict(const std::vector<std::string>& words) {
  const auto verdict = std::find_if(words.begin() + 1, words.end(), is_verdict);
  if (verdict == words.end()) return false;
  return verdict == words.begin() + 1 ? std::all_of(verdict + 1, words.end(), is_kind)
                                      : introduces_verdict(verdict[-1]);
}

// Whether all but that word and the first are colons before it, and defines with their "with".
bool has_nothing_but(const std::vector<std::string>& words, Word word) {
  for (auto other = words.begin() + 1; other != words.end(); ++other) {
    const bool opens_defines = *other == "with" && other + 1 != words.end() && has_equals(other[1]);
    if (other != word && !has_equals(*other) && !opens_defines && (*other != ":" || other > word))
      return false;
  }
  return true;
}

// Whether that word is meant as a verdict. The more else it could mean, the more the rest must have the form
// of an expectation.
bool is_meant_as_verdict(const std::vector<std::string>& words, Word word) {
  // "Expected" also describes variables, as in "expected state" and "expected: final value of x".
  const bool may_describe = words[0] == "expected";
  // And it heads a description, as in "Expected violation: with no fence, a slot is read early".
  if (may_describe && word == words.begin() + 1 && words.size() > 2 && words[2] == ":") {
    return std::all_of(word + 2, words.end(),
                       [](const std::string& next) { return is_kind(next) || has_equals(next); });
  }
  bool is_in_sentence = false;
  bool is_labelled = false;
  for (auto before = words.begin() + 1; before != word; ++before) {
    if (has_equals(*before) || is_among(*before, "outcome result verdict")) {
      is_labelled = true;
    } else if (is_among(*before, "a an be the to")) {
      is_in_sentence = true;
    } else if (!is_of_form(before, words.end())) {
      return false;
    }
  }
  auto remark = word + 1;
  while (remark != words.end() && (is_of_form(remark, words.end()) || is_like_verdict(*remark))) ++remark;
  const bool has_form = remark == words.end() || (is_labelled && word[-1] == ":");
  const std::string name = name_spelt_by(*word);
  if (is_among(name, kOutcomes)) {
    return word + 1 == words.end() || introduces_verdict(word[-1]) || is_link(word[1]) ||
           (has_form && !is_in_sentence);
  }
  if (is_in_sentence) return false;
  if (name.empty()) return has_nothing_but(words, word) && (is_labelled || !may_describe);
  const bool follows_colon = word[-1] == ":";
  return has_form || std::any_of(word + 1, remark, has_equals) ||
         is_among(*remark, "because due since when without") || (follows_colon && remark->starts_with('(')) ||
         (!may_describe && (follows_colon || std::any_of(word + 1, remark, introduces_verdict)));
}

// Whether these give a verdict after a word that is much like "expect".
bool resembles_expectation(const std::vector<std::string>& words, bool opens_comment) {
  if (words.size() < 2 || (!words[0].starts_with("expect") && !is_near(words[0], "expect"))) return false;
  const bool has_define =
      has_equals(words[1]) || (words[1] == "with" && words.size() > 2 && has_equals(words[2]));
  const bool starts_in_form = has_define || words[1] == ":";
  if (!opens_comment && (words[0] != "expect" || !(starts_in_form || is_verdict(words[1])))) return false;
  if (has_exact_verdict(words)) return true;
  if (!opens_comment && !starts_in_form) return false;
  const bool is_other_word = is_among(words[0], kOtherWords) || (words[0] == "except" && !starts_in_form);
  // Then the word may be part of a sentence, and so may a kind such as "range".
  const bool needs_outcome = !opens_comment || words[0] == "except";
  for (auto word = words.begin() + 1; word != words.end(); ++word) {
    const bool is_outcome = is_among(name_spelt_by(*word), kOutcomes);
    if (!is_like_verdict(*word) || !(opens_comment || is_outcome || has_define)) continue;
    const bool must_be_bare = is_other_word || (needs_outcome && !is_outcome);
    if (must_be_bare ? has_nothing_but(words, word) : is_meant_as_verdict(words, word)) return true;
  }
  return false;
}

// Whether they have the form of an expectation and nothing else. "Caller: expects safe" lacks its colon.
bool is_whole_expectation(const std::vector<std::string>& words) {
  if (words[0] == "except" || is_among(words[0], kOtherWords)) return false;
  const auto verdict = std::find_if(words.begin() + 1, words.end(), is_like_verdict);
  if (verdict == words.end() || (!introduces_verdict(verdict[-1]) && *verdict != "violation")) return false;
  std::vector<std::string> without_kinds(words.begin(), verdict + 1);
  std::remove_copy_if(verdict + 1, words.end(), std::back_inserter(without_kinds), is_kind);
  return has_nothing_but(without_kinds, without_kinds.begin() + (verdict - words.begin()));
}

// Whether one starts at the comment's first word, behind a tag, or at any "expect". To skip one would pass a
// test that never ran.
bool holds_expectation(const std::string& comment) {
  const std::string plain = in_plain_lower_case(comment);
  const auto from_first_word = [](std::string_view rest) {
    return rest.substr(std::min(rest.find_first_of(kLetters), rest.size()));
  };
  const std::string_view text = from_first_word(plain);
  constexpr int kMostTags = 4;
  std::string_view rest = text;
  bool needs_form =
      false;  // A heading such as "Bug:" can open a sentence, which the usual tags do not excuse.
  for (int tags = 0; tags <= kMostTags && !rest.empty(); ++tags) {
    const std::vector<std::string> words = words_of_comment(rest);
    if (resembles_expectation(words, true) && (!needs_form || is_whole_expectation(words))) return true;
    needs_form |= words.empty() || !is_among(words[0], kUsualTags);
    rest = from_first_word(behind_tag(plain, comment, plain.size() - rest.size()));
  }
  for (size_t start = text.find("expect", 1), next = 0; start != text.npos; start = next) {
    next = text.find("expect", start + 1);
    // Behind a quote, a slash or an operator, it is a name.
    const std::string_view before = std::string_view(comment).substr(0, plain.size() - text.size() + start);
    const bool is_name = !before.ends_with(' ') || before.find_last_of("=<>") == before.size() - 2;
    if (!is_name && resembles_expectation(words_of_comment(text.substr(start, next - start)), false))
      return true;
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
      } else if (holds_expectation(comment)) {
        throw InputError(
            fmt::format("{}; if this is no expectation, use another word than \"expect\"", kForms));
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

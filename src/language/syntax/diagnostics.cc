#include "language/syntax/diagnostics.h"

#include <algorithm>
#include <cctype>

#include "base/printable.h"
#include "language/frontend.h"
#include "language/limits.h"

namespace ringcheck {

namespace language {
namespace {

std::string_view raw_line(const Variant& variant, Location where) {
  if (where.file >= variant.files.size() || where.line == 0) {
    return {};
  }
  std::string_view text = variant.files[where.file].text;
  for (uint32_t line = 1; line < where.line; ++line) {
    const size_t end = text.find('\n');
    if (end == std::string_view::npos) {
      return {};
    }
    text.remove_prefix(end + 1);
  }
  return text.substr(0, text.find_first_of("\r\n"));
}

// Where the character in this column starts.
size_t offset_of_column(std::string_view line, size_t column) {
  size_t offset = 0;
  while (offset < line.size() && (continues_character(line[offset]) || --column > 0)) {
    ++offset;
  }
  return offset;
}

// The line and a caret under `column`. A long line is cut to the part around the caret.
std::string excerpt(std::string_view line, size_t column) {
  constexpr size_t kReach = 120;
  const size_t first = column > kReach ? offset_of_column(line, column - kReach / 2) : 0;
  const size_t caret = offset_of_column(line, column);
  const size_t end = offset_of_column(line, column + kReach);
  const std::string before = (first > 0 ? "..." : "") + printable_lines(line.substr(first, caret - first));
  std::string indent;
  for (const char byte : before) {
    indent += continues_character(byte) ? "" : byte == '\t' ? "\t" : " ";
  }
  return fmt::format("{}{}{}\n{}^", before, printable_lines(line.substr(caret, end - caret)),
                     end < line.size() ? "..." : "", indent);
}

// Edits that turn one word into the other, ignoring case; swapping two neighbours is one edit.
size_t distance(std::string_view a, std::string_view b) {
  const auto same = [&](size_t i, size_t j) {
    return std::tolower(static_cast<unsigned char>(a[i - 1])) ==
           std::tolower(static_cast<unsigned char>(b[j - 1]));
  };
  std::vector<size_t> table((a.size() + 1) * (b.size() + 1));
  const auto cell = [&](size_t i, size_t j) -> size_t& { return table[i * (b.size() + 1) + j]; };
  for (size_t i = 0; i <= a.size(); ++i) {
    for (size_t j = 0; j <= b.size(); ++j) {
      if (i == 0 || j == 0) {
        cell(i, j) = i + j;
        continue;
      }
      cell(i, j) =
          std::min({cell(i - 1, j) + 1, cell(i, j - 1) + 1, cell(i - 1, j - 1) + (same(i, j) ? 0 : 1)});
      if (i > 1 && j > 1 && same(i, j - 1) && same(i - 1, j)) {
        cell(i, j) = std::min(cell(i, j), cell(i - 2, j - 2) + 1);
      }
    }
  }
  return table.back();
}

}  // namespace

std::string render(const Variant& variant, const SourceError& error) {
  const Location where = error.where();
  const std::string cause = printable(error.what());
  if (where.line == 0) {
    return fmt::format("{}: error: {}", file_and_line(variant, where), cause);
  }
  return fmt::format("{}:{}: error: {}\n{}", file_and_line(variant, where), where.column, cause,
                     excerpt(raw_line(variant, where), where.column));
}

std::string suggestion(std::string_view name, const std::vector<std::string>& candidates) {
  if (std::ssize(name) > limits::kNameBytes) {
    return {};
  }
  size_t least = std::min<size_t>((name.size() + 1) / 3, 3) + 1;
  const std::string* best = nullptr;
  int64_t cells_left = 10'000'000;  // Keeps a refusal quick among thousands of long names.
  for (const std::string& candidate : candidates) {
    const size_t gap = std::max(name.size(), candidate.size()) - std::min(name.size(), candidate.size());
    if (gap >= least || candidate == name) {
      continue;
    }
    cells_left -= std::ssize(name) * std::ssize(candidate);
    if (cells_left < 0) {
      break;
    }
    if (const size_t edits = distance(name, candidate); edits < least) {
      least = edits;
      best = &candidate;
    }
  }
  return best == nullptr ? "" : fmt::format("; did you mean '{}'?", *best);
}

std::string suggestion_or_list(std::string_view name, const std::vector<std::string>& candidates) {
  constexpr size_t kMostListed = 16;
  std::string text = suggestion(name, candidates);
  if (!text.empty() || candidates.size() > kMostListed) {
    return text;
  }
  for (size_t i = 0; i < candidates.size(); ++i) {
    text += i == 0 ? "; expected " : i + 1 == candidates.size() ? " or " : ", ";
    text += candidates[i];
  }
  return text;
}

}  // namespace language

std::string source_line(const Variant& variant, Location where) {
  return printable_lines(language::raw_line(variant, where));
}

std::string file_and_line(const Variant& variant, Location where) {
  const std::string name =
      where.file < variant.files.size() ? printable(variant.files[where.file].name) : "?";
  return where.line == 0 ? name : fmt::format("{}:{}", name, where.line);
}

}  // namespace ringcheck

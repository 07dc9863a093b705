#include <fmt/core.h>

#include <algorithm>
#include <functional>

#include "base/printable.h"
#include "report/ladders.h"
#include "report/night.h"

namespace ringcheck {
namespace {

constexpr size_t kMostGoneNamed = 10;

std::string row_lines(const NightRow& row, const std::string& headline, bool findings,
                      const TextStyle& style) {
  std::string out = style.paragraph(
      "  ", fmt::format("{}{}: {}", row.label,
                        row.job.empty() ? "" : fmt::format(" (job {}, {})", row.job, row.user), headline));
  if (!findings) return out;
  for (const std::string& finding : row.findings) out += style.paragraph("      ", finding, TextStyle::kDim);
  return out;
}

// Nothing if the list is empty.
std::string row_with_list(const NightRow& row, const std::vector<std::string>& list, TextStyle::Ink ink,
                          const TextStyle& style) {
  std::string lines = list.empty() ? "" : row_lines(row, row.verdict, false, style);
  for (const std::string& item : list) lines += style.paragraph("      ", item, ink);
  return lines;
}

}  // namespace

std::string night_text(const Night& night, const TextStyle& style, bool every_row) {
  const bool all_well = night.count(NightRow::kAsExpected) == night.rows.size() + night.unread;
  const std::string tally = style.paint(all_well ? TextStyle::kGreen : TextStyle::kRed, night.tally()) + '\n';
  const bool local = night.local;
  std::string out = local ? "" : style.paint(TextStyle::kBold, night.title()) + '\n' + tally;
  if (!night.omissions().empty()) out += style.paragraph("", night.omissions(), TextStyle::kYellow);
  const auto section = [&](const std::string& heading,
                           const std::function<std::string(const NightRow&)>& lines) {
    std::string body;
    for (const NightRow& row : night.rows) body += lines(row);
    if (!body.empty()) out += fmt::format("\n{}\n{}", style.paint(TextStyle::kBold, heading), body);
  };
  if (!local && std::ranges::none_of(night.rows, &NightRow::changed))
    out += printable(night.no_change()) + '\n';
  out += ladders_text(night.rows, style);
  section(fmt::format("Changed since the night of {}:", night.date_before), [&](const NightRow& row) {
    return row.changed
               ? row_lines(row, fmt::format("{} -> {}", row.verdict_before, row.verdict), false, style)
               : "";
  });
  section(fmt::format("Reached on the night of {}, but no longer:", night.date_before),
          [&](const NightRow& row) {
            return row_with_list(row, row.no_longer_reached, TextStyle::kYellow, style);
          });
  for (const auto& [standing, heading] :
       {std::pair(NightRow::kNotSubmitted, local ? "Not checked:" : "Not submitted:"),
        std::pair(NightRow::kUnexpected, "Unexpected:"), std::pair(NightRow::kUndecided, "Undecided:")}) {
    section(heading, [&, standing = standing](const NightRow& row) {
      return row.standing == standing ? row_lines(row, row.problem, true, style) : "";
    });
  }
  section("On a weaker fabric, one change at a time:",
          [&](const NightRow& row) { return row_with_list(row, row.weakenings, TextStyle::kDim, style); });
  section(every_row ? "As expected:" : "Safe, with caveats (--full lists them):",
          [&](const NightRow& row) -> std::string {
            if (row.standing != NightRow::kAsExpected) return "";
            if (every_row) return row_lines(row, row.verdict, true, style);
            return row.verdict == "safe" && !row.findings.empty()
                       ? row_lines(row, counted(row.findings.size(), "caveat"), false, style)
                       : "";
          });
  if (!night.gone.empty()) {
    out += '\n' + style.paragraph("", fmt::format("Checked on the night of {}, but not on this one: {}.",
                                                  night.date_before,
                                                  listed(night.gone, every_row ? SIZE_MAX : kMostGoneNamed)));
  }
  for (const NightTime::Part& part : night.time.parts()) {
    out += fmt::format("\n{}\n", style.paint(TextStyle::kBold, part.heading + ':'));
    for (const std::string& line : part.lines) out += style.paragraph("  ", line);
    if (!every_row) break;
  }
  return local ? out + '\n' + tally
               : out;  // There the variants have scrolled by, and the end is what is seen.
}

}  // namespace ringcheck

#include <fmt/core.h>

#include <algorithm>
#include <functional>

#include "report/induction.h"
#include "report/ladders.h"
#include "report/night.h"
#include "report/page.h"

namespace ringcheck {
namespace {

std::string html_row(const NightRow& row) {
  std::string notes = row.problem.empty() ? "" : fmt::format("<p><b>{}</b></p>", markup_escaped(row.problem));
  for (const std::string& lost : row.no_longer_reached)
    notes += fmt::format("<p>No longer reached: {}</p>", markup_escaped(lost));
  for (const std::string& weakening : row.weakenings)
    notes += fmt::format("<p>{}</p>", markup_escaped(weakening));
  std::string findings;
  for (const std::string& finding : row.findings)
    findings += fmt::format("<p>{}</p>", markup_escaped(finding));
  if (!findings.empty()) {
    notes += fmt::format(
        "<details{}><summary>{}</summary>{}</details>", row.standing == NightRow::kAsExpected ? "" : " open",
        row.verdict == "safe" ? counted(row.findings.size(), "caveat") : "What happened", findings);
  }
  return fmt::format(
      "<tr><td>{}<td>{}<td><code>{}</code>{}<td class=\"verdict\">{}{}<td class=\"number\">{}<td "
      "class=\"number\">{}\n",
      markup_escaped(row.job), markup_escaped(row.user), markup_escaped(row.label), notes,
      row.changed ? verdict_badge(row.verdict_before) + " &rarr; " : "", verdict_badge(row.verdict),
      states_or_induction(row.method, with_commas(row.states)), duration_text(row.seconds));
}

std::string html_section(const Night& night, const std::string& heading,
                         const std::function<bool(const NightRow&)>& wanted) {
  std::string rows;
  for (const NightRow& row : night.rows) rows += wanted(row) ? html_row(row) : "";
  if (rows.empty()) return "";
  return fmt::format(
      "<h2>{}</h2>\n<table>\n<tr><th>Job<th>User<th>Variant<th>Verdict<th class=\"number\">States<th "
      "class=\"number\">Time\n{}</table>\n",
      markup_escaped(heading), rows);
}

}  // namespace

std::string night_html(const Night& night) {
  std::string body =
      html_section(night, "Changed since the night of " + night.date_before, &NightRow::changed);
  if (body.empty()) body = fmt::format("<p>{}</p>\n", markup_escaped(night.no_change()));
  body += ladders_html(night.rows);
  body += html_section(night, "Reaches less than on the night of " + night.date_before,
                       [](const NightRow& row) { return !row.no_longer_reached.empty(); });
  for (const auto& [standing, heading] :
       {std::pair(NightRow::kNotSubmitted, "Not submitted"), std::pair(NightRow::kUnexpected, "Unexpected"),
        std::pair(NightRow::kUndecided, "Undecided"), std::pair(NightRow::kAsExpected, "As expected")}) {
    body += html_section(night, heading,
                         [standing = standing](const NightRow& row) { return row.standing == standing; });
  }
  if (!night.gone.empty()) {
    body += "<h2>Checked the night before, but not on this one</h2>\n<ul>\n";
    for (const std::string& label : night.gone)
      body += fmt::format("<li><code>{}</code>\n", markup_escaped(label));
    body += "</ul>\n";
  }
  for (const NightTime::Part& part : night.time.parts()) {
    body += fmt::format("<h2>{}</h2>\n<ul>\n", markup_escaped(part.heading));
    for (const std::string& line : part.lines) body += fmt::format("<li>{}\n", markup_escaped(line));
    body += "</ul>\n";
  }
  if (!night.omissions().empty())
    body = fmt::format("<p><b>{}</b></p>\n{}", markup_escaped(night.omissions()), body);
  return filled_page("night.html",
                     {{"title", markup_escaped(night.title())}, {"tally", night.tally()}, {"body", body}});
}

}  // namespace ringcheck

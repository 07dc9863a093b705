// An unexpected verdict is a failure. A variant without a verdict to judge is an error, never a skipped test,
// so that no CI system shows it as green.
#include <fmt/format.h>

#include <map>
#include <set>

#include "base/printable.h"
#include "report/induction.h"
#include "report/ladders.h"
#include "report/night.h"

namespace ringcheck {
namespace {

std::string junit_attribute(std::string_view text) { return markup_escaped(printable(text)); }

std::string junit_case(const Night& night, const NightRow& row, bool has_namesake = false) {
  std::vector<std::string> lines;
  if (row.rung) lines.push_back(ladder_summary(row));
  if (!row.job.empty())
    lines.push_back(fmt::format("Job {}: {}, {}.", row.job, row.verdict,
                                states_or_induction(row.method, counted(row.states, "state"))));
  if (row.changed)
    lines.push_back(fmt::format("On the night of {} it was {}.", night.date_before, row.verdict_before));
  for (const std::string& lost : row.no_longer_reached) lines.push_back("No longer reached: " + lost);
  lines.insert(lines.end(), row.findings.begin(), row.findings.end());
  lines.insert(lines.end(), row.weakenings.begin(), row.weakenings.end());
  const std::string text = markup_escaped(fmt::format("{}", fmt::join(lines, "\n")));
  const std::string body =
      row.standing == NightRow::kAsExpected
          ? fmt::format("<system-out>{}</system-out>", text)
          : fmt::format(R"(<{0} type="{1}" message="{2}">{3}</{0}>)",
                        row.standing == NightRow::kUnexpected ? "failure" : "error",
                        junit_attribute(row.verdict), junit_attribute(row.problem), text);
  return fmt::format(
      "    <testcase classname=\"{}\" name=\"{}\" time=\"{:.3f}\">\n      {}\n    </testcase>\n",
      junit_attribute(night.manifest.empty() ? row.user : night.manifest),
      junit_attribute(has_namesake ? fmt::format("{} (by {})", row.label, row.user) : row.label), row.seconds,
      body);
}

}  // namespace

std::string night_junit(const Night& night) {
  std::string cases;
  double seconds = 0;
  std::map<std::string, std::set<std::string>> users;  // By label. CI systems merge the cases of one name.
  for (const NightRow& row : night.rows) users[row.label].insert(row.user);
  for (const NightRow& row : night.rows) {
    cases += junit_case(night, row, !night.manifest.empty() && users[row.label].size() > 1);
    seconds += row.seconds;
  }
  const size_t partial = night.unread > 0 ? 1 : 0;
  if (partial > 0) {
    cases += junit_case(night, {.standing = NightRow::kUndecided,
                                .user = "ringcheck",
                                .label = "the jobs that were not read",
                                .verdict = "not read",
                                .problem = night.omissions()});
  }
  return fmt::format(
      "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n"
      "<testsuites {0}>\n  <testsuite name=\"{1}\" {0}>\n{2}  </testsuite>\n</testsuites>\n",
      fmt::format(R"(tests="{}" failures="{}" errors="{}" time="{:.3f}")", night.rows.size() + partial,
                  night.count(NightRow::kUnexpected),
                  night.count(NightRow::kUndecided) + night.count(NightRow::kNotSubmitted) + partial,
                  seconds),
      junit_attribute(night.manifest.empty() ? "ringcheck" : night.manifest), cases);
}

}  // namespace ringcheck

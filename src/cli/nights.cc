#include "cli/nights.h"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <set>

#include "base/error.h"
#include "cli/named_files.h"
#include "cli/signoff.h"
#include "cli/terminal.h"
#include "coordinator/common/clock.h"
#include "coordinator/store/records.h"
#include "language/frontend.h"

namespace ringcheck::cli {
namespace {

// A job from the API can have a manifest's name, and belong to none of its runs.
std::vector<RunState> runs_of_manifest(Client& client, const NightScope& scope) {
  std::vector<RunState> runs = list_runs(client, scope.filters());
  std::erase_if(runs, [&](const RunState& run) { return run.run != scope.manifest + '/' + run.night(); });
  return runs;
}

}  // namespace

std::vector<RunState> list_runs(Client& client, const std::string& filters) {
  return client.get("/runs?" + filters.substr(1)).at("runs");
}

// The runs are read first. A job that is saved in between then only adds a row.
NightJobs read_night(Client& client, const NightScope& scope, const std::string& date) {
  if (date.empty()) return {};
  NightJobs night{.runs = list_runs(client, scope.filters(date))};
  JobList list = list_jobs(client, scope.filters(date), scope.most_jobs);
  night.read = list.jobs.size();
  night.unread = list.total - night.read;
  night.jobs = std::move(list.jobs);
  drop_replaced(night.jobs, night.runs);
  return night;
}

std::string night_before(Client& client, const NightScope& scope, const std::string& date, int days_ahead) {
  std::set<std::string> dates;
  const auto consider = [&](const std::string& night) {
    if (is_date(night) && (night < date || !is_date(date))) dates.insert(night);
  };
  if (scope.manifest.empty()) {
    const nlohmann::json summary = client.get("/summary?" + scope.filters().substr(1));
    for (const nlohmann::json& night : summary.at("nights")) {
      if (date.empty() || night.at("jobs") > 0) consider(night.at("night"));
    }
  } else {
    for (const RunState& run : runs_of_manifest(client, scope)) consider(run.night());
  }
  if (dates.empty()) return "";
  // A run that names a night yet to come must not hide the real ones until then.
  constexpr int64_t kDayMs = 86'400'000;
  const auto future =
      dates.upper_bound(coordinator::night_of(coordinator::unix_time_ms() + days_ahead * kDayMs));
  return scope.manifest.empty() || future == dates.begin() ? *dates.rbegin() : *std::prev(future);
}

std::string NightScope::filters() const { return filters(""); }

std::string NightScope::filters(const std::string& date) const {
  const std::string by_user = "&weakened=false" + (user.empty() ? "" : "&user=" + url_encoded(user));
  if (manifest.empty()) return date.empty() ? by_user : by_user + "&night=" + url_encoded(date);
  const std::string tag = date.empty() ? fmt::format("{}:{}", kManifestTag, manifest)
                                       : fmt::format("{}:{}/{}", kRunTag, manifest, date);
  return by_user + "&tag=" + url_encoded(tag);
}

void add_report_options(CLI::App& app, ReportOptions& options) {
  app.add_option("--against", options.against, "Compare with this night (default: the one before)")
      ->type_name("DATE");
  add_output_option(app, "--junit", options.junit, "Write the report as JUnit XML");
  add_output_option(app, "--html", options.html, "Write the report as a self-contained page");
  add_output_option(app, "--signoff", options.signoff,
                    "Write a page for each protocol, to hand to its reviewer", "FOLDER");
  app.add_flag("--json", options.json, "Print one JSON object a line, and nothing else");
  app.add_flag("--full", options.full, "List every variant, with its caveats");
  app.add_flag("--require-covers", options.require_covers,
               "Count a safe variant that misses one of its covers as undecided");
}

void check_report_outputs(const ReportOptions& options) {
  if (options.json && (options.junit == "-" || options.html == "-")) {
    throw InputError("error: --json, --junit and --html each need an output of their own");
  }
  check_writable(options.junit);
  check_writable(options.html);
  make_signoff_folder(options.signoff);
}

void void_old_reports(const ReportOptions& options) {
  const Night night{.rows = {{.standing = NightRow::kUndecided,
                              .user = "ringcheck",
                              .label = "the whole run",
                              .verdict = "not finished",
                              .problem = "ringcheck failed, or is still running, so there is no report"}}};
  std::vector<std::pair<std::string, std::string>> files = voided_signoff_pages(options.signoff);
  files.emplace_back(options.junit, night_junit(night));
  files.emplace_back(options.html, night_html(night));
  std::vector<std::string> failures;  // One must not keep the others from being voided.
  for (const auto& [path, bytes] : files) {
    try {
      check_writable(path);
      if (path != "-" && std::filesystem::is_regular_file(path)) write_output_file(path, bytes);
    } catch (const InputError& error) {
      failures.emplace_back(error.what());
    }
  }
  if (!failures.empty()) throw InputError(fmt::format("{}", fmt::join(failures, "\n")));
}

std::string newest_run(Client& client, const NightScope& scope) {
  const std::vector<RunState> runs = runs_of_manifest(client, scope);
  return runs.empty() ? "" : std::ranges::max(runs, {}, &RunState::started_at).night();
}

Night compare_night(Client& client, const NightScope& scope, const std::string& date,
                    const NightJobs& tonight, const ReportOptions& options) {
  Night night{.manifest = scope.manifest,
              .date = date,
              .date_before = options.against.empty() ? night_before(client, scope, date) : options.against,
              .unread = tonight.unread,
              .read = tonight.read};
  const NightJobs before = read_night(client, scope, night.date_before);
  if (before.jobs.empty() && !options.against.empty())
    throw InputError(fmt::format("The night of {} has no jobs to compare with.", options.against));
  night.unread_before = before.unread;
  Jobs jobs = tonight.jobs;
  add_weakened_outcomes(client, jobs, false);
  judge_night(night, jobs, before.jobs, options.require_covers, [&](const std::string& job) {
    return statement_lines(client.get(fmt::format("/jobs/{}/variant", job)).get<Variant>());
  });
  add_unfinished_runs(night, tonight.runs);
  return night;
}

ExitStatus write_report(Client& client, const Night& night, const Jobs& jobs, const ReportOptions& options) {
  if (options.json) {
    print_output(night_json_lines(night));
    if (!night.omissions().empty()) print_note(night.omissions());
  } else if (options.junit != "-" && options.html != "-") {
    print_output(night_text(night, output_style(), options.full));
  }
  if (!options.junit.empty()) write_output_file(options.junit, night_junit(night));
  if (!options.html.empty()) write_output_file(options.html, night_html(night));
  write_signoff_pages(client, night, jobs, options.signoff);
  return status_of(night);
}

ExitStatus status_of(const Night& night) {
  if (night.count(NightRow::kNotSubmitted) > 0) return ExitStatus::kBadInput;
  if (night.count(NightRow::kUnexpected) > 0) return ExitStatus::kViolation;
  return night.count(NightRow::kUndecided) + night.unread > 0 ? ExitStatus::kIncomplete : ExitStatus::kOk;
}

}  // namespace ringcheck::cli

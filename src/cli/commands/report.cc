// `ringcheck report`: a night's verdicts, and what changed since the night before.
#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <utility>

#include "base/error.h"
#include "cli/manifest.h"
#include "cli/nights.h"
#include "cli/options.h"
#include "cli/origin.h"
#include "cli/terminal.h"

namespace ringcheck::cli {
namespace {

struct ReportCommandOptions {
  ClientOptions client;
  std::string manifest;
  std::string user;
  std::string night = "latest";
  bool all = false;
  ReportOptions report;
};

ExitStatus run_report(const ReportCommandOptions& options) {
  void_old_reports(options.report);
  check_report_outputs(options.report);
  NightScope scope{options.manifest, options.user};
  const bool is_path = !is_plain_name(scope.manifest) || has_json_suffix(scope.manifest);
  std::optional<Manifest> manifest;
  if (!scope.manifest.empty() && is_path)
    scope.manifest = manifest.emplace(read_manifest(scope.manifest)).name;
  if (scope.manifest.empty() && !options.all) scope.most_jobs = kMostJobsWithoutManifest;
  Client client(options.client);
  std::string date = options.night;
  if (date == "latest")
    date = scope.manifest.empty() ? night_before(client, scope, "") : newest_run(client, scope);
  NightJobs tonight = read_night(client, scope, date);
  if (tonight.empty()) {
    throw InputError(fmt::format(
        "There are no jobs{}{}{} to report on.", scope.manifest.empty() ? "" : " of " + scope.manifest,
        scope.user.empty() ? "" : " by " + scope.user, date.empty() ? "" : " in the night of " + date));
  }
  // No other run may hide the manifest's latest night: by this clock, or by that of a time zone that is
  // ahead.
  if (options.night == "latest" && !scope.manifest.empty()) {
    std::set<std::string> included = {date, ""};
    for (const int days_ahead : {1, 0}) {
      const std::string latest = night_before(client, scope, "", days_ahead);
      if (!included.insert(latest).second) continue;
      print_note(
          fmt::format("This includes the run {}. --night shows one alone.", std::exchange(date, latest)));
      const NightJobs night = read_night(client, scope, date);
      tonight.jobs.insert(tonight.jobs.begin(), night.jobs.begin(), night.jobs.end());
      tonight.runs.insert(tonight.runs.begin(), night.runs.begin(), night.runs.end());
    }
  }
  Night night = compare_night(client, scope, date, tonight, options.report);
  if (manifest && options.night == "latest")
    add_variants_that_never_ran(night, *manifest, tonight.runs, tonight.jobs);
  note_namesakes(tonight.runs);
  return write_report(client, night, tonight.jobs, options.report);
}

Action define_report(CLI::App& app) {
  auto options = std::make_shared<ReportCommandOptions>();
  app.add_option("MANIFEST", options->manifest, "A manifest, or its name (default: all jobs)")->type_name("");
  app.add_option("--night", options->night, "The date on which the night began (default: the latest)")
      ->type_name("DATE");
  app.add_option("--user", options->user, "Only this user's jobs")->type_name("NAME");
  app.add_flag("--all", options->all,
               fmt::format("Without a manifest, read more than the newest {} jobs of a night",
                           with_commas(kMostJobsWithoutManifest)));
  add_report_options(app, options->report);
  add_client_options(app, options->client);
  return [options] { return run_report(*options); };
}

const Command kReport("report", Section::kCluster,
                      "Sum up a night as text, JUnit XML or HTML, with what changed", define_report);

}  // namespace
}  // namespace ringcheck::cli

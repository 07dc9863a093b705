// `ringcheck nightly`: submits a manifest.
#include <fmt/core.h>

#include <functional>
#include <nlohmann/json.hpp>
#include <ranges>
#include <utility>

#include "base/error.h"
#include "cli/jobs.h"
#include "cli/manifest.h"
#include "cli/night_entries.h"
#include "cli/night_submission.h"
#include "cli/nights.h"
#include "cli/options.h"
#include "cli/origin.h"
#include "cli/signoff.h"
#include "cli/terminal.h"
#include "coordinator/api/submission.h"
#include "coordinator/common/clock.h"
#include "coordinator/common/refusal.h"
#include "coordinator/store/records.h"
#include "report/result.h"
#include "report/verdict_text.h"

namespace ringcheck::cli {
namespace {

using nlohmann::json;

struct NightlyOptions {
  ClientOptions client;
  std::string manifest;
  std::string user;
  std::string night;
  std::string origin;
  bool no_reuse = false;
  bool wait = false;
  bool dry_run = false;
  ReportOptions report;
};

bool compiles(const json& entry_or_job) { return !has_only_an_error(entry_or_job); }

// Without its errors, a ladder could pass on its lowest rung.
bool is_to_wait_for(const json& job) { return compiles(job) || job.contains("rung"); }

// Makes the checks that a coordinator would, and puts an error in the place of an entry that fails them.
void check_as_cluster(json& entry, const std::string& user) {
  json request = identity_json(user);
  request["jobs"] = json::array({entry});
  try {
    coordinator::read_submission(json_line(request), {.role = coordinator::Role::kAdmin});
  } catch (const coordinator::Refusal& refusal) {
    entry = error_entry(entry.at("file"), entry.at("variant").at("defines"), entry, refusal.what());
  }
}

ExitStatus run_nightly(const NightlyOptions& options) {
  if (!options.dry_run) void_old_reports(options.report);
  check_report_outputs(options.report);
  Manifest manifest = read_manifest(options.manifest);
  for (ManifestEntry& entry : manifest.entries) entry.require_covers |= options.report.require_covers;
  const std::string date =
      options.night.empty() ? coordinator::night_of(coordinator::unix_time_ms()) : options.night;
  if (!is_plain_name(date))
    throw InputError(
        "error: --night must be a date, or 1 to 64 letters, digits, dots, dashes and underscores");
  std::vector<LoadedEntry> variants = load_entries(manifest);
  const size_t skipped = manifest.entries.size() - variants.size();
  const size_t excluded_tops = options.dry_run ? 0 : add_excluded_tops(variants);
  std::vector<json> entries;
  entries.reserve(variants.size());
  for (const LoadedEntry& loaded : std::exchange(variants, {}))
    entries.push_back(nightly_entry(manifest, loaded, date, !options.no_reuse));
  if (skipped > 0) print_note(skipped_sentence(skipped));
  const auto status = [&](const std::vector<json>& all) {
    const size_t errors = std::ranges::count_if(all, std::not_fn(compiles));
    return errors > excluded_tops ? ExitStatus::kBadInput : ExitStatus::kOk;
  };
  if (options.dry_run) {
    for (json& entry : entries) check_as_cluster(entry, options.user);
    print_note(fmt::format("{} of {} compile. Nothing was submitted.",
                           std::ranges::count_if(entries, compiles), counted(entries.size(), "variant")));
    return status(entries);
  }
  const std::string origin =
      options.origin.empty() ? own_origin(manifest) : stated_origin(options.origin, manifest);
  Client client(options.client);
  Jobs jobs = submit_night(client, {.manifest = manifest.name,
                                    .night = date,
                                    .origin = origin,
                                    .user = options.user,
                                    .entries = std::move(entries)});
  print_note(fmt::format("{}, night of {}: the cluster has its {}.", manifest.name, date,
                         counted(std::ranges::count_if(jobs, compiles), "job")));
  if (!options.wait && options.report.junit.empty() && options.report.html.empty() &&
      options.report.signoff.empty()) {
    for (const json& job : jobs | std::views::filter(is_to_wait_for))
      print_output((options.report.json ? json_line(job) : job.at("job").get<std::string>()) + '\n');
    return status(jobs);
  }
  wait_for(client, jobs);
  const Night night =
      compare_night(client, {.manifest = manifest.name}, date, {.jobs = jobs}, options.report);
  ReportOptions own = options.report;
  const std::string folder = std::exchange(own.signoff, "");
  const ExitStatus reported = write_report(client, night, jobs, own);
  if (folder.empty()) return reported;
  // A page answers for all that `report` shows, so also for the jobs of the night's other runs.
  const NightJobs all = read_night(client, {.manifest = manifest.name}, date);
  write_signoff_pages(client, compare_night(client, {.manifest = manifest.name}, date, all, own), all.jobs,
                      folder);
  return reported;
}

Action define_nightly(CLI::App& app) {
  auto options = std::make_shared<NightlyOptions>();
  app.add_option("MANIFEST", options->manifest, "The files, sweeps and expected verdicts, as JSON")
      ->required()
      ->type_name("");
  app.add_option("--night", options->night, "Which night this is (default: the date of the last noon)")
      ->type_name("DATE");
  app.add_option("--origin", options->origin,
                 "What this manifest is known by, in every checkout (default: this machine and its path)")
      ->type_name("TEXT");
  app.add_option("--user", options->user, "Whose jobs these are (default: the token's user, or $USER)")
      ->type_name("NAME");
  app.add_flag("--no-reuse", options->no_reuse, "Search even if an identical job has a result");
  app.add_flag("--dry-run", options->dry_run, "Only check the manifest and compile its variants");
  app.add_flag("--wait", options->wait,
               "Wait for the verdicts, and report on them; --junit, --html and --signoff imply it");
  add_report_options(app, options->report);
  add_client_options(app, options->client);
  return [options] { return run_nightly(*options); };
}

const Command kNightly("nightly", Section::kCluster, "Submit a manifest; run again, it resumes",
                       define_nightly);

}  // namespace
}  // namespace ringcheck::cli

// `ringcheck nightly`: submits a manifest. It keeps no state of its own: each job's key is a hash of all that
// the job is and of the night, so running it again finds the jobs that were saved and adds only the others.
#include <fmt/chrono.h>
#include <xxhash.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "cli/manifest.h"
#include "cli/nights.h"
#include "cli/options.h"
#include "cli/terminal.h"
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
  bool no_reuse = false;
  bool wait = false;
  bool dry_run = false;
  ReportOptions report;
};

// Nights run from noon to noon.
std::string tonight() {
  constexpr std::time_t kHalfADayS = 12 * 3600;
  return fmt::format("{:%Y-%m-%d}", fmt::localtime(std::time(nullptr) - kHalfADayS));
}

std::string content_hash(const std::string& text) {
  const XXH128_hash_t hash = XXH3_128bits(text.data(), text.size());
  return fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
}

json nightly_entry(const Manifest& manifest, const ManifestEntry& listed, const std::string& night,
                   bool reuse) {
  json entry = job_entry(listed.file, load_program(manifest.folder / listed.file, listed.defines).variant,
                         listed.limits, reuse);
  entry["tags"] = {{kManifestTag, manifest.name},
                   {kRunTag, fmt::format("{}/{}", manifest.name, night)},
                   {kEntryTag, content_hash(variant_label(listed.file, listed.defines))},
                   {kExpectTag, listed.expect}};
  if (listed.require_covers) entry["tags"][kCoversTag] = "required";
  entry["key"] = "nightly/" + content_hash(json_line(entry));
  return entry;
}

NightRow unsubmitted_row(const std::string& file, const Defines& defines, const std::string& why) {
  print_not_submitted(file, defines, why);
  return {.standing = NightRow::kNotSubmitted,
          .file = file,
          .label = variant_label(file, defines),
          .verdict = "not submitted",
          .problem = why.substr(0, why.find('\n'))};
}

Jobs submit_night(Client& client, const std::vector<json>& entries, const NightlyOptions& options,
                  const std::string& night, std::vector<NightRow>& unsubmitted) {
  Jobs jobs;
  try {
    submit_entries(
        client, options.user, entries, [&](const json& job) { jobs.push_back(job); },
        [&](const json& entry, const std::string& why) {
          unsubmitted.push_back(unsubmitted_row(entry.at("file"), entry.at("variant").at("defines"), why));
        });
  } catch (const ApiError& error) {
    throw CommandError(
        error.status, fmt::format("{}\n{} of {} are saved{}. Run the same command with --night {} to resume.",
                                  error.what(), jobs.size(), counted(entries.size(), "job"),
                                  error.fate_unknown ? ", and the fate of the next is unknown" : "", night));
  }
  std::ranges::sort(jobs, {}, [](const json& job) { return std::stoull(job.at("job").get<std::string>()); });
  return jobs;
}

ExitStatus run_nightly(const NightlyOptions& options) {
  check_report_outputs(options.report);
  const Manifest manifest = read_manifest(options.manifest);
  const std::string date = options.night.empty() ? tonight() : options.night;
  if (!is_plain_name(date))
    throw InputError(
        "error: --night must be a date, or 1 to 64 letters, digits, dots, dashes and underscores");
  std::vector<json> entries;
  std::vector<NightRow> unsubmitted;
  for (const ManifestEntry& listed : manifest.entries) {
    try {
      entries.push_back(nightly_entry(manifest, listed, date, !options.no_reuse));
    } catch (const InputError& error) {
      unsubmitted.push_back(unsubmitted_row(listed.file, listed.defines, error.what()));
    }
  }
  const auto status = [&] { return unsubmitted.empty() ? ExitStatus::kOk : ExitStatus::kBadInput; };
  if (options.dry_run) {
    print_note(fmt::format("{} of {} compile. Nothing was submitted.", entries.size(),
                           counted(manifest.entries.size(), "variant")));
    return status();
  }
  Client client(options.client);
  Jobs jobs = submit_night(client, entries, options, date, unsubmitted);
  print_note(fmt::format("{}, night of {}: the cluster has its {}.", manifest.name, date,
                         counted(jobs.size(), "job")));
  if (!options.wait && options.report.junit.empty() && options.report.html.empty()) {
    for (const json& job : jobs)
      print_output((options.report.json ? json_line(job) : job.at("job").get<std::string>()) + '\n');
    return status();
  }
  wait_for(client, jobs, [](const json&) {});
  Night night = compare_night(client, {.manifest = manifest.name}, date, {jobs, jobs.size()}, options.report);
  night.rows.insert(night.rows.end(), unsubmitted.begin(), unsubmitted.end());
  return write_report(night, options.report);
}

Action define_nightly(CLI::App& app) {
  auto options = std::make_shared<NightlyOptions>();
  app.add_option("MANIFEST", options->manifest, "The files, sweeps and expected verdicts, as JSON")
      ->required()
      ->type_name("");
  app.add_option("--night", options->night, "Which night this is (default: the date of the last noon)")
      ->type_name("DATE");
  app.add_option("--user", options->user, "Whose jobs these are (default: the token's user, or $USER)")
      ->type_name("NAME");
  app.add_flag("--no-reuse", options->no_reuse, "Search even if an identical job has a result");
  app.add_flag("--dry-run", options->dry_run, "Only check the manifest and compile its variants");
  app.add_flag("--wait", options->wait,
               "Wait for the verdicts, and report on them; --junit and --html imply it");
  add_report_options(app, options->report);
  add_client_options(app, options->client);
  return [options] { return run_nightly(*options); };
}

const Command kNightly("nightly", Section::kCluster, "Submit a manifest; run again, it resumes",
                       define_nightly);

}  // namespace
}  // namespace ringcheck::cli

// `ringcheck nightly`: submits a manifest.
//
// It keeps no state of its own. A job's key is a hash of all that the job is and of the night, followed by
// the id of the job that it replaces, if any. So running it again adds only what is missing, has changed or
// was searched by another build, and a user's last job for each entry is always the one for the text that
// they submitted last. A run that keeps jobs sends one of them again, and from then on the cluster refuses
// what any earlier run had decided to replace.
#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <ranges>

#include "base/error.h"
#include "cli/manifest.h"
#include "cli/namesakes.h"
#include "cli/night_entries.h"
#include "cli/nights.h"
#include "cli/options.h"
#include "cli/submitter.h"
#include "cli/terminal.h"
#include "coordinator/common/clock.h"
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
  bool no_reuse = false;
  bool wait = false;
  bool dry_run = false;
  ReportOptions report;
};

using JobsByEntry = std::map<std::string, json>;

bool compiles(const json& entry_or_job) { return !entry_or_job.contains("error"); }

// What to submit so that each entry is the last job of its kind, and no job has any left to follow.
std::vector<json> changes(const std::vector<json>& entries, const JobsByEntry& last, const json& cluster,
                          bool was_cut_short) {
  const std::string build = cluster.at("build");
  std::vector<json> changed;
  const auto newest = std::ranges::max_element(last, {}, [](const auto& pair) { return id_of(pair.second); });
  const bool looks_cut_short =
      was_cut_short || (newest != last.end() && newest->second.at("tags").contains(kToFollowTag));
  std::string keys;  // With the jobs that they replace, or an undone edit would end like the run before it.
  for (const json& entry : entries) {
    const std::string key = entry.at("key");
    const size_t before = changed.size();
    const auto old = last.find(entry.at("tags").at(kEntryTag));
    if (old == last.end()) {
      changed.push_back(entry);
    } else if (!is_job_of(entry, old->second) || old->second.value("build", build) != build ||
               (looks_cut_short && changed.empty() && &entry == &entries.back())) {
      changed.emplace_back(entry)["key"] = fmt::format("{}{}{}", key, kReplacesInKey, id_of(old->second));
      changed.back()["tags"][kRepeatsTag] = std::to_string(cluster.value("repeats", uint64_t{0}));
    }
    keys += (changed.size() > before ? changed.back() : old->second).at("key").get<std::string>();
  }
  const std::string whole = content_hash(keys);
  for (size_t i = 0; i < changed.size(); ++i) {
    json& tags = changed[i]["tags"];
    tags[kSeenTag] = std::to_string(newest == last.end() ? 0 : id_of(newest->second));
    tags[kEndsWithTag] = whole;
    if (i + 1 < changed.size()) tags[kToFollowTag] = std::to_string(changed.size() - 1 - i);
  }
  return changed;
}

// An entry that the cluster refuses is still to follow, as an error, so the rest are counted anew. They are
// still the same submission, which has seen no more than at first.
void submit_changes(Client& client, const std::string& user, std::vector<json> entries, const json& cluster,
                    bool was_cut_short, JobsByEntry& last) {
  const auto saved = [&](const json& job) { last[job.at("tags").at(kEntryTag)] = job; };
  Submitter submitter(client, user);
  for (json first = json::object();;) {
    std::vector<json> changed = changes(entries, last, cluster, was_cut_short);
    for (json& entry : changed) {
      for (const char* tag : {kSeenTag, kEndsWithTag})
        entry["tags"][tag] = first.emplace(tag, entry["tags"][tag]).first.value();
    }
    const std::optional<RefusedEntry> refused = submitter.submit(changed, saved);
    if (!refused) return;
    const json& entry = refused->entry;
    if (!compiles(entry))
      throw InputError("error: the cluster refused to record a variant that does not compile");
    std::erase_if(entries, [&](const json& each) {
      return each.at("tags").at(kEntryTag) == entry.at("tags").at(kEntryTag);
    });
    entries.push_back(
        error_entry(entry.at("file"), entry.at("variant").at("defines"), entry.at("tags"), refused->why));
    for (const char* tag : {kPathTag, kOriginTag}) entries.back()["tags"][tag] = entry.at("tags").at(tag);
  }
}

bool is_cut_short(const Jobs& jobs) {
  std::vector<const json*> all;
  for (const json& job : jobs) all.push_back(&job);
  return !jobs.empty() && !left_to_follow(all, jobs.back().at("tags")).empty();
}

JobsByEntry last_jobs(const Jobs& jobs) {
  JobsByEntry last;
  for (const json& job : jobs) {
    json& known = last[job.at("tags").value(kEntryTag, "")];
    const bool leaves_a_rival = !known.is_null() && replaced_by(job) < id_of(known);
    known = job;
    if (leaves_a_rival) known["key"] = "";  // So a new job replaces both.
  }
  return last;
}

void repeat_a_kept_job(Client& client, const std::string& user, const std::vector<json>& entries,
                       const JobsByEntry& last) {
  for (const json& entry : entries) {
    const auto old = last.find(entry.at("tags").at(kEntryTag));
    if (old == last.end() || !is_job_of(entry, old->second)) continue;
    json again = entry;
    again["key"] = old->second.at("key");
    if (!Submitter(client, user).submit({&again, 1}, [](const json&) {})) return;
  }
}

// One job for each entry, by ascending id.
Jobs submit_night(Client& client, const Manifest& manifest, const std::vector<json>& entries,
                  const std::string& user, const std::string& night) {
  JobsByEntry last;
  try {
    const NightScope scope{manifest.name, owner_of_jobs(client, user)};
    const auto saved_jobs = [&] { return list_jobs(client, scope.filters(night), UINT64_MAX).jobs; };
    repeat_a_kept_job(client, user, entries, last_jobs(saved_jobs()));
    for (bool is_saved = false; !is_saved;) {
      const json cluster = client.get("/cluster");
      const Jobs saved = saved_jobs();
      last = last_jobs(saved);
      refuse_to_hide_a_namesake(manifest, entries, saved);
      const bool was_cut_short = is_cut_short(saved);
      if (was_cut_short)
        refuse_to_end_a_namesakes_night(manifest, changes(entries, last, cluster, true), saved);
      try {
        submit_changes(client, user, entries, cluster, was_cut_short, last);
        is_saved = true;
      } catch (const ApiError& error) {
        if (error.code != "overtaken") throw;
      }
    }
  } catch (const ApiError& error) {
    // An earlier run may have saved all of it, and so may a request that got no answer.
    throw CommandError(
        error.status,
        fmt::format("{0}\nThis run could not make sure that the night is all saved. Run the same "
                    "command with --night {1} to resume. `ringcheck report {2} --night {1}` shows "
                    "what the cluster has.",
                    error.what(), night, manifest.name));
  }
  Jobs jobs;
  for (const json& entry : entries) jobs.push_back(last.at(entry.at("tags").at(kEntryTag)));
  std::ranges::sort(jobs, {}, id_of);
  return jobs;
}

ExitStatus run_nightly(const NightlyOptions& options) {
  if (!options.dry_run) void_old_reports(options.report);
  check_report_outputs(options.report);
  const Manifest manifest = read_manifest(options.manifest);
  const std::string date =
      options.night.empty() ? coordinator::night_of(coordinator::unix_time_ms()) : options.night;
  if (!is_plain_name(date))
    throw InputError(
        "error: --night must be a date, or 1 to 64 letters, digits, dots, dashes and underscores");
  std::vector<json> entries;
  entries.reserve(manifest.entries.size());
  const json origin = tags_of_origin(manifest);
  for (const LoadedEntry& loaded : load_entries(manifest)) {
    entries.push_back(nightly_entry(manifest, loaded, date, !options.no_reuse));
    entries.back()["tags"].update(origin);
  }
  const size_t skipped = manifest.entries.size() - entries.size();
  if (skipped > 0) print_note(skipped_sentence(skipped));
  const auto status = [](const std::vector<json>& all) {
    return std::ranges::all_of(all, compiles) ? ExitStatus::kOk : ExitStatus::kBadInput;
  };
  if (options.dry_run) {
    print_note(fmt::format("{} of {} compile. Nothing was submitted.",
                           std::ranges::count_if(entries, compiles), counted(entries.size(), "variant")));
    return status(entries);
  }
  Client client(options.client);
  Jobs jobs = submit_night(client, manifest, entries, options.user, date);
  print_note(fmt::format("{}, night of {}: the cluster has its {}.", manifest.name, date,
                         counted(std::ranges::count_if(jobs, compiles), "job")));
  if (!options.wait && options.report.junit.empty() && options.report.html.empty()) {
    for (const json& job : jobs | std::views::filter(compiles))
      print_output((options.report.json ? json_line(job) : job.at("job").get<std::string>()) + '\n');
    return status(jobs);
  }
  wait_for(client, jobs, [](const json&) {});
  add_weakened_outcomes(client, jobs, true);
  Night night = compare_night(client, {.manifest = manifest.name}, date, {jobs, jobs.size()}, options.report);
  night.skipped = skipped;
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

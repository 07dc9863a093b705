// `ringcheck submit`: saves one job for each file and each combination of swept values.
#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <random>
#include <set>

#include "base/printable.h"
#include "cli/jobs.h"
#include "cli/manifest.h"
#include "cli/night_entries.h"
#include "cli/options.h"
#include "cli/submitter.h"
#include "cli/terminal.h"
#include "cli/variants.h"
#include "report/night.h"
#include "report/result.h"
#include "report/verdict_text.h"

namespace ringcheck::cli {
namespace {

using nlohmann::json;

struct SubmitOptions {
  ClientOptions client;
  std::vector<std::string> files;
  std::vector<std::string> defines;
  std::optional<Growth> growth;
  std::string user;
  std::string key;
  JobLimits limits;
  bool no_reuse = false;
  bool wait = false;
  ShowOptions show;
};

std::string random_key() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}{:08x}", random(), random(), random());
}

// A rung that cannot be searched is saved as an error, or its ladder would pass without it. The key of that
// is a hash, so a retry may yet save the rung itself.
json failed_rung(const ManifestEntry& listed, const Rung& rung, const std::string& key,
                 const std::string& why) {
  json marks;
  add_rung(marks, rung, key);
  return error_entry(listed.file, listed.defines, marks, why);
}

// A job's key holds its place among the variants, counting those that are left out, so the same command
// gives the same jobs even after such a file is mended.
std::vector<json> submission_entries(const SubmitOptions& options, const std::string& key,
                                     ExitStatus& status) {
  const Manifest manifest = sweep_manifest(options.files, options.defines, options.limits, options.growth);
  std::vector<LoadedEntry> loaded = load_entries(manifest);
  const size_t skipped = manifest.entries.size() - loaded.size();
  add_excluded_tops(loaded);
  std::vector<json> entries;
  for (const auto& [listed, variant, error, rung, left_out] : loaded) {
    if (error.empty()) {
      const auto place = listed - manifest.entries.data() + 1;
      entries.push_back(job_entry(listed->file, variant, options.limits, !options.no_reuse));
      add_rung(entries.back(), rung, key);
      entries.back()["key"] = place == 1 ? key : fmt::format("{}#{}", key, place);
    } else if (rung) {
      status = worse(status, ExitStatus::kIncomplete);
      entries.push_back(failed_rung(*listed, rung, key, error));
    } else {
      status = worse(status, ExitStatus::kBadInput);
      print_not_submitted(listed->file, listed->defines, error);
    }
  }
  if (skipped > 0) print_note(skipped_sentence(skipped));
  return entries;
}

// A ladder of nothing but errors is left out, as any variant is that does not compile.
void drop_failed_ladders(std::vector<json>& unsaved, const Jobs& saved) {
  std::set<json> begun;
  const auto note = [&](const json& job) {
    if (job.contains("rung") && !job.contains("error")) begun.insert(job.at("rung").at("ladder"));
  };
  std::ranges::for_each(saved, note);
  std::ranges::for_each(unsaved, note);
  std::erase_if(unsaved, [&](const json& entry) {
    return entry.contains("rung") && !begun.contains(entry.at("rung").at("ladder"));
  });
}

// Returns the status that it leads to. A ladder may well reach past the sizes that compile.
ExitStatus withdraw(const RefusedEntry& refused, std::vector<json>& unsaved) {
  const auto& [entry, code, why] = refused;
  const Defines defines = entry.at("variant").at("defines");
  if (entry.contains("rung") && code == "key_conflict") {
    // The key is another ladder's, so no part of this one belongs in the store.
    print_not_submitted(entry.at("file"), defines, why);
    print_note("Nor is the rest of its ladder.");
    std::erase_if(unsaved, [&](const json& other) {
      return other.contains("rung") && other.at("rung").at("ladder") == refused.entry.at("rung").at("ladder");
    });
  } else if (entry.contains("rung") && !entry.contains("error")) {
    std::ranges::replace(unsaved, entry, error_entry(entry.at("file"), defines, entry, why));
  } else {
    print_not_submitted(entry.at("file"), defines, why);
    std::erase(unsaved, entry);
  }
  const bool is_of_its_size = code == "bad_variant" || code == "too_large";
  return is_of_its_size && entry.contains("rung") ? ExitStatus::kIncomplete : ExitStatus::kBadInput;
}

void announce(const json& job, const SubmitOptions& options) {
  const std::string id = job.at("job");
  if (options.show.json) return print_output(json_line(job) + '\n');
  print_output(printable(output_is_terminal() ? fmt::format("{}  {}", id, variant_label(job)) : id) + '\n');
}

// As "Submitted jobs 3, 7-150."
void announce_together(const Jobs& jobs) {
  if (jobs.empty()) return;
  const auto id = [&](size_t index) { return std::stoull(jobs[index].at("job").get<std::string>()); };
  std::vector<std::string> runs;
  for (size_t first = 0, last = 0; first < jobs.size(); first = ++last) {
    while (last + 1 < jobs.size() && id(last + 1) == id(last) + 1) ++last;
    runs.push_back(first == last ? std::to_string(id(first)) : fmt::format("{}-{}", id(first), id(last)));
  }
  print_note(fmt::format("Submitted {} {}.", jobs.size() == 1 ? "job" : "jobs", fmt::join(runs, ", ")));
}

ExitStatus run_submit(const SubmitOptions& options) {
  ExitStatus status = ExitStatus::kOk;
  const std::string key = options.key.empty() ? random_key() : options.key;
  std::vector<json> unsaved = submission_entries(options, key, status);
  drop_failed_ladders(unsaved, {});
  if (unsaved.empty()) return ExitStatus::kBadInput;
  outlive_standard_output();
  Client client(options.client);
  Jobs jobs;
  const bool output_is_results = options.wait && options.show.json;
  const auto saved = [&](const json& job) {
    jobs.push_back(job);
    if (!output_is_results) announce(job, options);
  };
  Submitter submitter(client, options.user);
  const auto how_to_retry =
      fmt::format("Run the same command with --key {} to retry it without making any job twice.", key);
  try {
    for (size_t dropped = 0; const auto refused = submitter.submit(unsaved, saved); dropped = jobs.size()) {
      unsaved.erase(unsaved.begin(), unsaved.begin() + static_cast<ptrdiff_t>(jobs.size() - dropped));
      status = worse(status, withdraw(*refused, unsaved));
      drop_failed_ladders(unsaved, jobs);
    }
  } catch (const ApiError& error) {
    if (output_is_results || output_failure()) announce_together(jobs);
    std::string fate =
        jobs.empty() ? "Nothing was saved."
                     : fmt::format("Only the first {} saved.",
                                   jobs.size() == 1 ? "job was" : counted(jobs.size(), "job") + " were");
    if (submitter.in_doubt()) {
      status = ExitStatus::kRefused;
      fate = "The fate of this submission is unknown: it may yet be saved.";
    }
    if (submitter.in_doubt() || !jobs.empty()) fate += '\n' + how_to_retry;
    throw CommandError(worse(status, error.status), fmt::format("{}\n{}", error.what(), fate));
  }
  if (output_is_results || output_failure()) announce_together(jobs);
  if (submitter.in_doubt() || output_failure()) print_note(how_to_retry);
  return options.wait ? worse(status, wait_and_show(client, jobs, options.show)) : status;
}

Action define_submit(CLI::App& app) {
  auto options = std::make_shared<SubmitOptions>();
  app.add_option("FILE", options->files, "The variants")->required()->type_name("");
  add_define_option(app, options->defines, true);
  add_grow_option(app, options->growth);
  app.add_option("--user", options->user, "Whose jobs these are (default: the token's user, or $USER)")
      ->type_name("NAME");
  add_count_option(app, "--max-states", options->limits.max_states, UINT64_MAX,
                   "End as incomplete past this many states (default: 1.2e10)");
  add_count_option(app, "--max-depth", options->limits.max_depth, UINT32_MAX,
                   "End as incomplete past this depth (default: 100,000)");
  add_time_options(app, options->limits.time);
  add_count_option(app, "--workers", options->limits.workers, UINT32_MAX, "Fix the size of each job's group");
  app.add_option("--key", options->key, "The same key gives the same jobs, however often it is sent")
      ->type_name("KEY");
  // Gains a fresh search. Off, since an identical job of the same build has the same result, so the whole
  // search is the cost. Turn it on to time a job, or if you doubt a machine. See journal/reuse-after-
  // edits.md.
  app.add_flag("--no-reuse", options->no_reuse, "Search even if an identical job has a result");
  add_assumptions_option(app, options->limits.assumptions);
  add_exhaustive_option(app, options->limits.exhaustive);
  app.add_flag("--wait", options->wait, "Wait for the verdicts, and exit with their status");
  add_result_options(app, options->show);
  add_client_options(app, options->client);
  return [options] { return run_submit(*options); };
}

const Command kSubmit("submit", Section::kCluster, "Save a job for each variant, and print its id",
                      define_submit);

}  // namespace
}  // namespace ringcheck::cli

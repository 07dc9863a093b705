// `ringcheck status`: the named jobs as they stand, or a list of the newest.
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/printable.h"
#include "cli/jobs.h"
#include "cli/options.h"
#include "cli/terminal.h"
#include "report/result.h"
#include "report/verdict_text.h"

namespace ringcheck::cli {
namespace {

constexpr uint64_t kListedInTable = 50;
constexpr uint64_t kListedAsJson = 1000;

struct StatusOptions : JobOptions {
  std::map<std::string, std::string> filters;  // By the API's name; empty if not given.
  uint64_t limit = 0;
  bool all = false;
};

JobList list_briefly(Client& client, const std::string& filters, uint64_t limit) {
  try {
    return list_jobs(client, filters + "&brief=true", limit);
  } catch (const ApiError& error) {
    if (error.code != "bad_request") throw;
    return list_jobs(client, filters, limit);  // 0.4.0 does not know that parameter.
  }
}

void list_newest(Client& client, const StatusOptions& options) {
  std::string filters;
  for (const auto& [name, value] : options.filters) {
    if (!value.empty()) filters += fmt::format("&{}={}", name, url_encoded(value));
  }
  const uint64_t usual = options.show.json ? kListedAsJson : kListedInTable;
  const uint64_t limit = options.all ? UINT64_MAX : options.limit > 0 ? options.limit : usual;
  const JobList list = (options.show.json ? list_jobs : list_briefly)(client, filters, limit);
  if (options.show.json) {
    for (const nlohmann::json& job : list.jobs) print_output(json_line(job) + '\n');
  } else {
    print_output(list.jobs.empty() ? "No jobs.\n" : job_table(list.jobs, output_style(), false));
  }
  if (list.total > list.jobs.size()) {
    print_note(fmt::format("These are the newest {} of {}; --limit or --all shows more.",
                           with_commas(list.jobs.size()), counted(list.total, "job")));
  }
}

void note_sick_workers(Client& client) {
  if (client.get("/cluster").at("workers").is_null()) return;  // There is no scheduler to ask.
  const nlohmann::json fleet = client.get("/workers");
  for (const nlohmann::json& worker : fleet.at("workers")) {
    if (worker.at("state") != "sick") continue;
    print_note(printable(fmt::format("Worker {} is sick: {}", worker.at("name").get<std::string>(),
                                     worker.at("reason").get<std::string>())));
  }
}

ExitStatus run_status(const StatusOptions& options) {
  Client client(options.client);
  ExitStatus status = ExitStatus::kOk;
  if (options.ids.empty()) {
    list_newest(client, options);
    note_sick_workers(client);
    return status;
  }
  const Jobs jobs = fetch_jobs(client, options.ids, status);
  return worse(status, show_jobs(client, jobs, options.show));
}

Action define_status(CLI::App& app) {
  auto options = std::make_shared<StatusOptions>();
  CLI::Option* ids = add_jobs_argument(app, options->ids);
  app.add_option("--user", options->filters["user"], "List only this user's jobs")
      ->type_name("NAME")
      ->excludes(ids);
  app.add_option("--state", options->filters["state"], "List only jobs in this state")
      ->check(CLI::IsMember({"queued", "running", "unfinished", "finished"}))
      ->excludes(ids);
  app.add_option("--verdict", options->filters["verdict"], "List only jobs with this verdict")
      ->check(CLI::IsMember({"safe", "violation", "incomplete", "not_reached"}))
      ->excludes(ids);
  app.add_option("--file", options->filters["file"], "List only jobs whose file name contains this")
      ->excludes(ids);
  add_count_option(app, "--limit", options->limit, UINT64_MAX,
                   "List this many (default: 50, or 1,000 with --json)")
      ->excludes(ids);
  app.add_flag("--all", options->all, "List every job")->excludes(ids);
  add_result_options(app, options->show);
  add_client_options(app, options->client);
  return [options] { return run_status(*options); };
}

const Command kStatus("status", Section::kCluster, "Show jobs as they stand, or list the newest",
                      define_status);

}  // namespace
}  // namespace ringcheck::cli

// `ringcheck cancel`: ends jobs, as incomplete unless they have a trace.
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "cli/jobs.h"
#include "cli/options.h"
#include "cli/terminal.h"
#include "report/result.h"
#include "report/verdict_text.h"

namespace ringcheck::cli {
namespace {

struct CancelOptions : JobOptions {
  std::string user;
};

// One request cancels all its jobs or none. For several to do so, what would refuse one is looked for first.
void require_own_jobs(Client& client, const CancelOptions& options) {
  ExitStatus status = ExitStatus::kOk;
  const Jobs jobs = fetch_jobs(client, options.ids, status);
  if (status != ExitStatus::kOk) throw CommandError(status, "No job was cancelled.");
  if (options.user.empty() && client.get("/cluster").at("admin") == true) return;
  const std::string owner = owner_of_jobs(client, options.user);
  for (const nlohmann::json& job : jobs) {
    if (job.at("user") == owner) continue;
    throw CommandError(ExitStatus::kRefused,
                       fmt::format("Job {} is {}'s, so no job was cancelled.",
                                   job.at("job").get<std::string>(), job.at("user").get<std::string>()));
  }
}

Jobs cancel_jobs(Client& client, const CancelOptions& options) {
  if (options.ids.size() > kMaxJobsInCancel) require_own_jobs(client, options);
  Jobs jobs;
  nlohmann::json request = identity_json(options.user);
  try {
    for (std::span rest = options.ids; !rest.empty();) {
      const auto ids = rest.first(std::min(rest.size(), kMaxJobsInCancel));
      request["jobs"] = std::vector(ids.begin(), ids.end());
      nlohmann::json answer = client.post("/cancel", request);
      std::ranges::move(answer.at("jobs"), std::back_inserter(jobs));
      rest = rest.subspan(ids.size());
    }
  } catch (const ApiError& error) {
    if (jobs.empty() && (!error.fate_unknown || error.code == "not_found")) throw;
    throw CommandError(
        ExitStatus::kRefused,
        fmt::format("{}\nThe jobs may or may not be cancelled. It is safe to ask again.", error.what()));
  }
  return jobs;
}

ExitStatus run_cancel(const CancelOptions& options) {
  Client client(options.client);
  const Jobs jobs = cancel_jobs(client, options);
  if (!options.show.json) print_output(job_table(jobs, output_style(), false));
  for (const nlohmann::json& job : jobs) {
    if (options.show.json) print_output(json_line(job) + '\n');
    if (job.at("state") == "finished" && job.at("reason").is_null())
      print_note(fmt::format("Job {} had already finished, and keeps its verdict.",
                             job.at("job").get<std::string>()));
  }
  return ExitStatus::kOk;
}

Action define_cancel(CLI::App& app) {
  auto options = std::make_shared<CancelOptions>();
  add_jobs_argument(app, options->ids)->required();
  app.add_option("--user", options->user, "Act as this user, who must own every job")->type_name("NAME");
  app.add_flag("--json", options->show.json, "Print one JSON object a line, and nothing else");
  add_client_options(app, options->client);
  return [options] { return run_cancel(*options); };
}

const Command kCancel("cancel", Section::kCluster, "End jobs; one that has a verdict or a trace keeps it",
                      define_cancel);

}  // namespace
}  // namespace ringcheck::cli

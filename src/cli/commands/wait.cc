// `ringcheck wait`: shows the named jobs once they have finished.
#include <nlohmann/json.hpp>

#include "cli/jobs.h"
#include "cli/options.h"

namespace ringcheck::cli {
namespace {

ExitStatus run_wait(const JobOptions& options) {
  Client client(options.client);
  ExitStatus status = ExitStatus::kOk;
  Jobs jobs = fetch_jobs(client, options.ids, status, true);
  return worse(status, wait_and_show(client, std::move(jobs), options.show));
}

Action define_wait(CLI::App& app) {
  auto options = std::make_shared<JobOptions>();
  add_jobs_argument(app, options->ids)->required();
  add_result_options(app, options->show);
  add_client_options(app, options->client);
  return [options] { return run_wait(*options); };
}

const Command kWait("wait", Section::kCluster, "Wait for jobs to finish, and show their verdicts",
                    define_wait);

}  // namespace
}  // namespace ringcheck::cli

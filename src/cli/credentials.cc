// `ringcheck credentials`: makes the files that a cluster on real machines starts from.
#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <set>

#include "base/error.h"
#include "cli/command.h"
#include "cli/local_cluster.h"
#include "cli/terminal.h"
#include "coordinator/api/access.h"
#include "coordinator/common/durable_file.h"
#include "net/address.h"

namespace ringcheck::cli {
namespace {

struct CredentialsOptions {
  std::filesystem::path dir;
  std::vector<std::string> coordinators;
  int port = 7400;
};

ClusterFile planned_cluster(const CredentialsOptions& options) {
  if (options.coordinators.size() != kCoordinatorCount) {
    throw InputError(fmt::format("--coordinators takes {} hosts, as a,b,c.", kCoordinatorCount));
  }
  ClusterFile cluster{.credentials = "credentials"};
  std::set<std::pair<std::string, int>> taken;
  for (const std::string& text : options.coordinators) {
    const bool has_port = text.find(':') != std::string::npos && !text.ends_with(']');
    const net::Address address =
        net::parse_address(has_port ? text : fmt::format("{}:{}", text, options.port));
    for (int port = address.port; port < address.port + kPortsOfCoordinator; ++port) {
      if (port > UINT16_MAX || !taken.emplace(address.host, port).second) {
        throw InputError(
            fmt::format("Each coordinator needs {} ports of its own, and {} cannot have port {}.",
                        kPortsOfCoordinator, text, port));
      }
    }
    cluster.coordinators.push_back(coordinator_at(address.host, address.port));
  }
  return cluster;
}

ExitStatus run_credentials(const CredentialsOptions& options) {
  const nlohmann::json cluster = planned_cluster(options);
  std::filesystem::create_directories(options.dir);
  const bool fresh = !std::filesystem::exists(options.dir / "credentials");
  coordinator::make_credentials(options.dir / "credentials");
  coordinator::write_durably(options.dir / "cluster.json", cluster.dump(2) + "\n", 0644);
  print_output(
      fmt::format("{} in {}. Copy them, in the same layout:\n"
                  "  cluster.json                 to every machine and user\n"
                  "  credentials/worker.key       to workers and coordinators\n"
                  "  credentials/coordinator.key  to coordinators only\n"
                  "  credentials/token            to nobody: it is the administrator's\n"
                  "`ringcheck token USER` makes a token for each user.\n",
                  fresh ? "The cluster's files are" : "The addresses are new and the keys are kept,",
                  options.dir.string()));
  return ExitStatus::kOk;
}

Action define_credentials(CLI::App& app) {
  auto options = std::make_shared<CredentialsOptions>();
  app.add_option("--dir", options->dir,
                 "Where to write cluster.json and credentials/; keys found there are kept")
      ->type_name("DIR")
      ->required();
  app.add_option("--coordinators", options->coordinators, "The three coordinators, each as HOST or HOST:PORT")
      ->type_name("A,B,C")
      ->delimiter(',')
      ->required();
  app.add_option("--port", options->port, "The first of each coordinator's three ports (default 7400)")
      ->type_name("P")
      ->check(CLI::Range(1, 65533).description(""));
  return [options] { return run_credentials(*options); };
}

const Command kCredentials("credentials", Section::kOperate,
                           "Make cluster.json and the keys for real machines", define_credentials);

}  // namespace
}  // namespace ringcheck::cli

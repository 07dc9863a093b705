// `ringcheck credentials`: makes the files that a cluster on real machines starts from.
#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <set>

#include "base/durable_file.h"
#include "base/error.h"
#include "cli/command.h"
#include "cli/local_cluster.h"
#include "cli/terminal.h"
#include "coordinator/api/access.h"
#include "net/address.h"
#include "net/certificates.h"
#include "net/tls.h"

namespace ringcheck::cli {
namespace {

constexpr int kDefaultPort = 7400;

struct CredentialsOptions {
  std::filesystem::path dir;
  std::vector<std::string> coordinators;
  int port = 0;
  std::string api_ca;
};

// A coordinator that is given no port keeps the ports of its place in the file.
CoordinatorAddress planned_address(std::string text, int port, const CoordinatorAddress* before) {
  if (std::ranges::count(text, ':') > 1 && !text.starts_with('[')) text = "[" + text + "]";
  const bool has_port = text.find(':') != std::string::npos && !text.ends_with(']');
  const int usual_port = before != nullptr ? before->api_port : kDefaultPort;
  const net::Address address =
      net::parse_address(has_port ? text : fmt::format("{}:{}", text, port != 0 ? port : usual_port));
  if (before != nullptr && address.port == before->api_port)
    return {address.host, before->api_port, before->worker_port, before->peer_port};
  if (address.port + kPortsOfCoordinator - 1 > UINT16_MAX) {
    throw InputError(fmt::format("Each coordinator needs {} ports of its own, and {} cannot have port {}.",
                                 kPortsOfCoordinator, text, UINT16_MAX + 1));
  }
  return coordinator_at(address.host, address.port);
}

std::vector<CoordinatorAddress> planned_addresses(const CredentialsOptions& options,
                                                  const std::vector<CoordinatorAddress>& before) {
  if (options.coordinators.size() != kCoordinatorCount) {
    throw InputError(fmt::format("--coordinators takes {} hosts, as a,b,c.", kCoordinatorCount));
  }
  std::vector<CoordinatorAddress> addresses;
  std::set<std::pair<std::string, int>> taken;
  for (const std::string& text : options.coordinators) {
    const CoordinatorAddress address =
        planned_address(text, options.port, before.empty() ? nullptr : &before.at(addresses.size()));
    for (const int port : {address.api_port, address.worker_port, address.peer_port}) {
      if (taken.emplace(address.host, port).second) continue;
      throw InputError(fmt::format("Each coordinator needs {} ports of its own, and {} cannot have port {}.",
                                   kPortsOfCoordinator, text, port));
    }
    addresses.push_back(address);
  }
  return addresses;
}

// Only the certificates, since the operator's file may hold a key too.
std::string certificates_of(const std::string& path) {
  std::string pem;
  for (const net::Certificate& one : net::certificates_in(read_input_file(path, 1 << 20), path))
    pem += net::to_pem(one);
  return pem;
}

// What the folder has already is kept, unless an option replaces it.
ExitStatus run_credentials(const CredentialsOptions& options) {
  const std::filesystem::path file = options.dir / "cluster.json";
  const bool fresh = !std::filesystem::exists(file);
  ClusterFile cluster =
      fresh ? ClusterFile{.credentials = options.dir / "credentials"} : read_cluster_file(file);
  if (fresh || !options.coordinators.empty())
    cluster.coordinators = planned_addresses(options, cluster.coordinators);
  if (!options.api_ca.empty()) cluster.api_ca = certificates_of(options.api_ca);
  if (std::error_code ignored; std::filesystem::equivalent(options.api_ca, options.dir / "ca.crt", ignored))
    throw InputError("--api-ca names the ca.crt that this command writes. Give your own file another name.");
  // New keys on a machine that was given only some of the files would make a second cluster, silently.
  if (options.coordinators.empty()) std::ignore = cluster.coordinator_key();

  std::filesystem::create_directories(options.dir);
  const std::vector<std::string> made = coordinator::make_credentials(cluster.credentials);
  if (fresh) note_if_keys_are_new(cluster.credentials, made);
  cluster.authority = net::authority_pem(cluster);
  write_durably(options.dir / "ca.crt", cluster.authority, 0644);
  nlohmann::json json = fresh ? nlohmann::json::object() : nlohmann::json::parse(std::ifstream(file));
  cluster.credentials = json.value("credentials", "credentials");
  json.update(nlohmann::json(cluster));
  write_durably(file, json.dump(2) + "\n", 0644);
  print_output(
      fmt::format("{} in {}. Copy them, in the same layout:\n"
                  "  cluster.json                 to every machine and user\n"
                  "  ca.crt                       to users, for their browsers and for curl\n"
                  "  credentials/worker.key       to workers and coordinators\n"
                  "  credentials/coordinator.key  to coordinators only\n"
                  "  credentials/token            to nobody: it is the administrator's\n"
                  "`ringcheck token USER` makes a token for each user.\n",
                  fresh          ? "The cluster's files are"
                  : made.empty() ? "cluster.json is new and the keys are kept,"
                                 : fmt::format("cluster.json and {} are new,", fmt::join(made, " and ")),
                  options.dir.string()));
  return ExitStatus::kOk;
}

Action define_credentials(CLI::App& app) {
  auto options = std::make_shared<CredentialsOptions>();
  app.add_option(
         "--dir", options->dir,
         "Where to write cluster.json, ca.crt and credentials/; keys and addresses found there are kept")
      ->type_name("DIR")
      ->required();
  CLI::Option* coordinators =
      app.add_option("--coordinators", options->coordinators,
                     "The three coordinators, each as HOST or HOST:PORT")
          ->type_name("A,B,C")
          ->delimiter(',')
          ->expected(1, 2 * kCoordinatorCount)
          ->allow_extra_args(false);  // Or CLI11 takes "[::1],[::2]" for a list in brackets.
  app.add_option("--port", options->port,
                 "The first of each coordinator's three ports (default: as in cluster.json, or 7400)")
      ->type_name("P")
      ->needs(coordinators)
      ->check(CLI::Range(1, 65533).description(""));
  app.add_option("--api-ca", options->api_ca, "The authority of your own certificates for the API, as PEM")
      ->type_name("FILE");
  return [options] { return run_credentials(*options); };
}

const Command kCredentials("credentials", Section::kOperate,
                           "Make cluster.json, the keys and the certificate for real machines",
                           define_credentials);

}  // namespace
}  // namespace ringcheck::cli

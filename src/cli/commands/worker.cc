// ringcheck worker: one worker of a cluster.
#include <fmt/core.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <array>

#include "base/cluster_file.h"
#include "base/error.h"
#include "base/printable.h"
#include "cli/command.h"
#include "worker/process.h"

namespace ringcheck::cli {
namespace {

struct WorkerFlags {
  std::string cluster;
  std::string advertise;
  fleet::WorkerOptions options;
};

// Workers that listen on loopback by oversight would join, and then fail to reach each other.
std::string default_listen_host(const ClusterFile& cluster) {
  for (const CoordinatorAddress& coordinator : cluster.coordinators) {
    const std::string& host = coordinator.host;
    if (net::is_loopback(host)) continue;
    throw InputError(
        fmt::format("the coordinator at {} is not on loopback, so say where other workers can "
                    "reach this one: --listen 0.0.0.0, or one address",
                    printable(host)));
  }
  return "127.0.0.1";
}

std::vector<net::Address> worker_ports(const ClusterFile& cluster) {
  std::vector<net::Address> addresses;
  addresses.reserve(cluster.coordinators.size());
  for (const CoordinatorAddress& coordinator : cluster.coordinators) {
    addresses.push_back({coordinator.host, coordinator.worker_port});
  }
  return addresses;
}

net::Address advertised_address(const std::string& text, const std::string& host) {
  if (std::ranges::count(text, ':') == 1 || text.starts_with('[')) return net::parse_address(text);
  if (!text.empty()) return {text, 0};

  if (host != "0.0.0.0" && host != "::") return {host, 0};
  std::array<char, 256> name{};
  gethostname(name.data(), name.size() - 1);
  return {name.data(), 0};
}

ExitStatus serve_as_worker(const WorkerFlags& flags) {
  fleet::WorkerOptions options = flags.options;
  if (options.name.size() > 100 || printable(options.name) != options.name ||
      options.name.find_first_of("/ ") != std::string::npos) {
    throw InputError("--name takes up to 100 printable characters, with no space or slash");
  }
  if (options.domain.size() > 100 || printable(options.domain) != options.domain)
    throw InputError("--domain takes up to 100 printable characters");
  const ClusterFile cluster = read_cluster_file(flags.cluster);
  options.list_coordinators = [path = flags.cluster] { return worker_ports(read_cluster_file(path)); };
  options.tls_to_workers = net::tls_among_workers(cluster);
  options.tls_to_coordinators = net::tls_of_worker(cluster);
  if (options.listen.host.empty()) options.listen.host = default_listen_host(cluster);
  options.advertise = advertised_address(flags.advertise, options.listen.host);
  spdlog::set_default_logger(spdlog::stderr_logger_mt("worker"));
  fleet::run_worker(options);
}

Action define_worker(CLI::App& app) {
  auto flags = std::make_shared<WorkerFlags>();
  fleet::WorkerOptions& options = flags->options;
  app.add_option("--cluster", flags->cluster, "The cluster's cluster.json")
      ->envname("RINGCHECK_CLUSTER")
      ->type_name("PATH")
      ->required();
  app.add_option("--dir", options.dir, "A folder of its own, for the logs of searches")
      ->type_name("DIR")
      ->required();
  app.add_option("--name", options.name, "Unique in the cluster (default: its advertised address)");
  app.add_option("--domain", options.domain,
                 "Its rack or zone, whose workers may all be lost at once (default: its advertised host)")
      ->type_name("NAME");
  app.add_option("--listen", options.listen.host,
                 "Where to listen for other workers (default: 127.0.0.1, if the coordinators are there too)")
      ->type_name("HOST");
  app.add_option("--port", options.listen.port, "The port to listen on; 0 takes any")->default_val(7420);
  app.add_option("--advertise", flags->advertise,
                 "Where other workers reach it (default: --listen, or the host name for 0.0.0.0)")
      ->type_name("HOST[:PORT]");
  app.add_option("--memory", options.memory_bytes,
                 "The most resident memory, such as 3G (default: 85% of all, if that is free)")
      ->transform(CLI::AsSizeValue(false).description(""))
      ->type_name("SIZE");
  app.add_option("--disk", options.disk_bytes,
                 "The most disk, for logs and overflow (default: 90% of what is free)")
      ->transform(CLI::AsSizeValue(false).description(""))
      ->type_name("SIZE");
  // Gains checkpoints before the first loss, so that it does not send a short job back to its start. Off,
  // since a calm night then pays for them. Turn it on for machines that can be taken away.
  // journal/checkpoints-by-risk.md has the times.
  app.add_option("--lifetime", options.lifetime_s, "Take checkpoints as if workers last at most this long")
      ->type_name("SECONDS")
      ->check(CLI::Range(1, 100'000'000));
  app.add_option("--notice", options.notice_s, "After SIGTERM, hand over its work for at most this long")
      ->type_name("SECONDS")
      ->check(CLI::Range(0, 86'400))
      ->capture_default_str();
  app.add_option("--hang-limit", options.hang_limit_s, "Start afresh if one step of a search takes this long")
      ->type_name("SECONDS")
      ->check(CLI::Range(2, 86'400))
      ->capture_default_str();
  return [flags] { return serve_as_worker(*flags); };
}

const Command kWorker("worker", Section::kOperate, "Run one worker of a cluster", define_worker);

}  // namespace
}  // namespace ringcheck::cli

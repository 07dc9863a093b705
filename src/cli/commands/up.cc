// `ringcheck up`: starts a cluster on this machine, or whichever of its nodes are not running.
#include <fmt/format.h>
#include <netinet/in.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <set>
#include <span>
#include <thread>

#include "base/error.h"
#include "base/machine_memory.h"
#include "base/memory_limit.h"
#include "cli/command.h"
#include "cli/local_cluster.h"
#include "cli/terminal.h"
#include "coordinator/api/access.h"
#include "coordinator/common/folder.h"
#include "coordinator/common/word.h"
#include "net/http_client.h"

namespace ringcheck::cli {
namespace {

constexpr double kUpTimeoutS = 120;
constexpr double kUpSilenceS = 10;
constexpr double kPortTimeoutS = 3;

struct UpOptions {
  std::string dir;
  int workers = -1;
  int port = 0;
  std::string worker_memory;
  std::string etcd = "etcd";
};

bool port_is_free(int port) {
  const int probe = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const int on = 1;
  setsockopt(probe, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  const bool free = bind(probe, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
  close(probe);
  return free;
}

int first_free_ports(int count) {
  for (int first = 7400; first + count < 16384; first += 100) {
    int free = 0;
    while (free < count && port_is_free(first + free)) ++free;
    if (free == count) return first;
  }
  throw InputError(fmt::format("Found no {} free ports in a row; choose the first with --port.", count));
}

// How far the first port of a node is from the cluster's. The next node's comes just after its last.
int port_offset(size_t node) {
  const int coordinators = std::min(static_cast<int>(node), kCoordinatorCount);
  return coordinators * kPortsOfCoordinator + static_cast<int>(node) - coordinators;
}

// Brings the list of nodes in line with the options. A running worker is never dropped from it.
void plan_nodes(LocalCluster& cluster, const UpOptions& options) {
  if (options.workers < 0 && cluster.nodes.empty()) throw InputError("A new cluster needs --workers N.");
  size_t count = options.workers < 0 ? cluster.nodes.size() : kCoordinatorCount + options.workers;
  for (size_t i = count; i < cluster.nodes.size(); ++i) {
    if (cluster.nodes[i].running()) count = i + 1;
  }
  cluster.nodes.resize(count);
  for (size_t i = 0; i < count; ++i) {
    LocalNode& node = cluster.nodes[i];
    node.role = i < kCoordinatorCount ? "coordinator" : "worker";
    node.name = fmt::format("{}-{}", node.role, i < kCoordinatorCount ? i : i - kCoordinatorCount);
    std::error_code error;
    if (!node.running()) {
      node.dir = cluster.dir / node.name;
    } else if (!std::filesystem::equivalent(node.dir, cluster.dir / node.name, error)) {
      throw InputError(
          fmt::format("{} was started in {} and still runs; run `ringcheck down --dir {}` first.", node.name,
                      node.dir, cluster.dir.string()));
    }
  }

  const int ports = port_offset(count);
  const int port =
      options.port != 0 ? options.port : (cluster.port != 0 ? cluster.port : first_free_ports(ports));
  if (port != cluster.port && std::ranges::any_of(cluster.nodes, &LocalNode::running)) {
    throw InputError(
        fmt::format("This cluster runs on ports from {}; stop it before moving it.", cluster.port));
  }
  if (port + ports > 65536)
    throw InputError(fmt::format("This needs {} ports, so --port is too high.", ports));
  cluster.port = port;
  if (!options.worker_memory.empty()) cluster.worker_memory = options.worker_memory;
}

std::vector<std::string> node_arguments(const LocalCluster& cluster, size_t i, const UpOptions& options) {
  if (i < kCoordinatorCount) return {"--index", std::to_string(i), "--etcd", options.etcd};
  const auto share = [&](uint64_t bytes) {
    return std::to_string(
        std::max(bytes / (cluster.nodes.size() - kCoordinatorCount), kLeastMemoryLimitBytes));
  };
  return {"--name",   cluster.nodes[i].name,
          "--port",   std::to_string(cluster.port + port_offset(i)),
          "--memory", cluster.worker_memory.empty() ? share(cluster.memory_bytes) : cluster.worker_memory,
          "--disk",   share(cluster.disk_bytes)};
}

// Whoever else holds a node's ports would answer in its place, and a copy of this cluster even with its keys.
void await_ports(const LocalCluster& cluster, size_t i) {
  const Stopwatch watch;
  for (int port = cluster.port + port_offset(i); port < cluster.port + port_offset(i + 1); ++port) {
    for (; !port_is_free(port); std::this_thread::sleep_for(std::chrono::milliseconds(20))) {
      if (watch.seconds() < kPortTimeoutS) continue;
      throw InputError(
          fmt::format("Port {} of {} is in use; stop what holds it, or give other ports with --port.", port,
                      cluster.nodes[i].name));
    }
  }
}

// Left alone, each worker would take the whole machine for its own. What searches hold now is not free, so a
// restarted worker keeps its earlier share.
void measure_machine(LocalCluster& cluster, bool was_down) {
  if (was_down) cluster.memory_bytes = machine_memory().available_bytes / 5 * 4;
  cluster.disk_bytes =
      std::max<uint64_t>(cluster.disk_bytes, std::filesystem::space(cluster.dir).available / 5 * 4);
}

std::string last_log_line(const std::filesystem::path& path) {
  std::ifstream log(path);
  std::string last;
  for (std::string line; std::getline(log, line);) {
    if (!line.empty() && !line.starts_with("Run ")) last = line;
  }
  return last;
}

// What the cluster still lacks; empty once it is ready. It then counts those of its workers that take jobs.
std::string lacking(const LocalCluster& cluster, const ClusterFile& file, const std::string& token,
                    size_t& workers) {
  const auto get = [&](const CoordinatorAddress& address, const char* target) {
    const net::HttpReply reply = net::http_exchange({.server = {address.host, address.api_port},
                                                     .target = target,
                                                     .token = token,
                                                     .timeout = std::chrono::seconds(2)});
    if (reply.status == 401 && reply.body.find("revoked") != std::string::npos) {
      throw InputError(fmt::format("The token in {} was revoked; delete it to get a new one.",
                                   (file.credentials / "token").string()));
    }
    return reply.status == 200 ? nlohmann::json::parse(reply.body) : nlohmann::json();
  };
  for (size_t i = 0; i < file.coordinators.size(); ++i) {
    const nlohmann::json state = get(file.coordinators[i], "/api/v1/cluster");
    if (state.is_null()) return cluster.nodes[i].name + " does not answer";
    if (state.at("ready") == false) return state.at("problem");
    if (state.at("leader").is_null()) return "no scheduler has been elected";
  }
  const nlohmann::json fleet = get(file.coordinators[0], "/api/v1/workers");
  if (fleet.is_null()) return "the scheduler does not answer";
  std::map<std::string, std::string> states;
  for (const nlohmann::json& worker : fleet.at("workers")) states[worker.at("name")] = worker.at("state");
  workers = 0;
  for (const LocalNode& node : cluster.nodes) {
    const std::string& state = states[node.name];
    if (node.role != "worker") continue;
    if (state == "other build") {
      throw InputError(
          fmt::format("{} runs another build than the scheduler; run `ringcheck down` first.", node.name));
    }
    if (state.empty() || state == "away" || state == "suspect") return node.name + " has not registered";
    workers += state == "idle" || state == "busy" ? 1 : 0;
  }
  return "";
}

// The coordinators would say the same, but only after a long wait.
void check_store_or_founding(const LocalCluster& cluster) {
  using coordinator::time_of_word_ms;
  if (time_of_word_ms(cluster.dir / "credentials" / coordinator::kNewKeysFile)) return;
  for (const LocalNode& node : std::span(cluster.nodes).first(kCoordinatorCount)) {
    if (coordinator::holds_job_store(node.dir) ||
        time_of_word_ms(std::filesystem::path(node.dir) / coordinator::kFoundFile))
      return;
  }
  throw InputError(
      fmt::format("These keys may have served a cluster, but no coordinator's folder holds a job store. Put "
                  "a backup in one and restore it, or found a new cluster with `ringcheck found --dir {}`.",
                  cluster.nodes[0].dir));
}

// A node that was killed a moment ago may still look alive, so this goes on starting nodes while it waits.
// Gives the number of workers that take jobs.
size_t start_and_await(LocalCluster& cluster, const UpOptions& options, std::set<size_t>& started) {
  cluster.save();
  const ClusterFile file = read_cluster_file(cluster.file());
  const std::string token = read_input_file(file.credentials / "token", 4096);
  std::set<std::string> told;
  for (const Stopwatch watch;; std::this_thread::sleep_for(std::chrono::milliseconds(20))) {
    std::map<size_t, std::vector<std::string>> missing;
    for (size_t i = 0; i < cluster.nodes.size(); ++i) {
      LocalNode& node = cluster.nodes[i];
      if (started.contains(i) && waitpid(node.pid, nullptr, WNOHANG) != 0) {
        throw std::runtime_error(fmt::format("{} ended: {}\nIts log is {}.", node.name,
                                             last_log_line(cluster.log(node)), cluster.log(node).string()));
      }
      if (started.contains(i) || node.running()) continue;
      await_ports(cluster, i);
      node.dir = cluster.dir / node.name;
      if (i == 0) check_store_or_founding(cluster);
      missing[i] = node_arguments(cluster, i, options);
      started.insert(i);
    }
    if (!missing.empty()) cluster.start(missing);
    size_t workers = 0;
    const std::string lack = lacking(cluster, file, token.substr(0, token.find('\n')), workers);
    if (lack.empty()) return workers;
    // It may name a command that only the operator can run.
    if (watch.seconds() > kUpSilenceS && told.insert(lack).second)
      print_note(fmt::format("Still waiting: {}.", lack));
    if (watch.seconds() > kUpTimeoutS) {
      throw std::runtime_error(fmt::format("The cluster is not ready after {} s: {}. The logs are in {}.",
                                           kUpTimeoutS, lack, (cluster.dir / "logs").string()));
    }
  }
}

ExitStatus run_up(const UpOptions& options) {
  std::error_code error;
  std::filesystem::create_directories(options.dir, error);
  if (error) throw InputError(fmt::format("Cannot make the folder {}: {}.", options.dir, error.message()));
  LocalCluster cluster(options.dir);
  plan_nodes(cluster, options);
  const std::filesystem::path credentials = cluster.dir / "credentials";
  note_if_keys_are_new(credentials, coordinator::make_credentials(credentials));

  const bool was_down = std::ranges::none_of(cluster.nodes, &LocalNode::running);
  measure_machine(cluster, was_down);
  std::set<size_t> started;
  size_t workers = 0;
  try {
    workers = start_and_await(cluster, options, started);
  } catch (const std::exception&) {
    if (was_down) stop_nodes(cluster.nodes);
    throw;
  }
  print_output(
      fmt::format("{} coordinators and {} are ready ({} started now).\n"
                  "Clients:   export RINGCHECK_CLUSTER={}\n"
                  "Dashboard: http://127.0.0.1:{}/ with the token in {}\n",
                  kCoordinatorCount, counted(workers, "worker"), started.size(), cluster.file().string(),
                  cluster.port, (cluster.dir / "credentials" / "token").string()));
  return ExitStatus::kOk;
}

Action define_up(CLI::App& app) {
  auto options = std::make_shared<UpOptions>();
  app.add_option("--workers", options->workers, "How many workers; the default is as many as last time")
      ->type_name("N")
      ->check(CLI::Range(0, 4096).description(""));
  app.add_option("--dir", options->dir, "The folder for the cluster's files")->type_name("DIR")->required();
  app.add_option("--port", options->port,
                 "The first of 9 + N ports; the default is the first free ones from 7400")
      ->type_name("P")
      ->check(CLI::Range(1, 65535).description(""));
  app.add_option("--worker-memory", options->worker_memory,
                 "Each worker's memory, as 512M or 4G; by default they share 80% of what is free")
      ->type_name("SIZE");
  app.add_option("--etcd", options->etcd, "The etcd program")->type_name("PATH");
  return [options] { return run_up(*options); };
}

const Command kUp("up", Section::kOperate, "Start a cluster on this machine, or restart its missing nodes",
                  define_up);

}  // namespace
}  // namespace ringcheck::cli

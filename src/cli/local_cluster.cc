#include "cli/local_cluster.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/file.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/durable_file.h"
#include "base/error.h"
#include "cli/terminal.h"
#include "coordinator/common/word.h"
#include "net/tls.h"

namespace ringcheck::cli {

namespace fs = std::filesystem;

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LocalNode, name, role, pid, dir)

namespace {

constexpr double kGentleStopS = 1;
constexpr double kDyingS = 30;  // The kernel may need this long to take back a large process's memory.

// A dying process loses its command line before it gives up its ports and locks.
bool has_ended(pid_t pid) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), line);
  std::error_code error;
  const bool one_thread = fs::hard_link_count(fmt::format("/proc/{}/task", pid), error) <= 3;
  return line.empty() || (line.find(") Z ") != std::string::npos && (error || one_thread));
}

// A copy of a cluster's folder lists the original's nodes. One that was moved has no original any more.
void disown_others(std::vector<LocalNode>& nodes, const fs::path& file) {
  for (LocalNode& node : nodes) {
    const fs::path original = fs::path(node.dir).parent_path() / file.filename();
    std::error_code error;
    if (fs::equivalent(original, file, error)) continue;
    const auto json = nlohmann::json::parse(std::ifstream(original), nullptr, false);
    if (!json.contains("nodes")) continue;
    const auto is_it = [&](const nlohmann::json& other) { return other.value("pid", 0) == node.pid; };
    if (std::ranges::any_of(json.at("nodes"), is_it)) node.pid = 0;
  }
}

}  // namespace

bool LocalNode::running() const {
  std::ifstream arguments(fmt::format("/proc/{}/cmdline", pid));
  std::string previous;
  for (std::string argument; std::getline(arguments, argument, '\0'); previous = argument) {
    if (previous == "--dir" && argument == dir) return true;
  }
  return false;
}

CoordinatorAddress coordinator_at(const std::string& host, uint16_t first_port) {
  return {host, first_port, static_cast<uint16_t>(first_port + 1), static_cast<uint16_t>(first_port + 2)};
}

LocalCluster::LocalCluster(const fs::path& dir)
    : dir(fs::canonical(dir)), lock_fd_(open(dir.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)) {
  if (lock_fd_ < 0 || flock(lock_fd_, LOCK_EX) != 0) {
    throw InputError(fmt::format("Cannot use the folder {}: {}.", dir.string(), std::strerror(errno)));
  }
  if (!fs::exists(file())) return;
  port = read_cluster_file(file()).coordinators[0].api_port;
  try {
    const auto json = nlohmann::json::parse(std::ifstream(file()));
    nodes = json.at("nodes");
    disown_others(nodes, file());
    worker_memory = json.value("worker_memory", "");
    memory_bytes = json.value("memory_bytes", memory_bytes);
    disk_bytes = json.value("disk_bytes", disk_bytes);
  } catch (const nlohmann::json::exception&) {
    throw InputError(fmt::format("{} was not written by `ringcheck up`.", file().string()));
  }
}

LocalCluster::~LocalCluster() { close(lock_fd_); }

void LocalCluster::save() const {
  ClusterFile cluster{.credentials = "credentials"};
  for (int index = 0; index < kCoordinatorCount; ++index) {
    cluster.coordinators.push_back(coordinator_at("127.0.0.1", port + index * kPortsOfCoordinator));
  }
  cluster.authority = net::authority_pem({cluster.coordinators, dir / cluster.credentials});
  write_durably(dir / "ca.crt", cluster.authority, 0644);
  nlohmann::json json = cluster;
  json["nodes"] = nodes;
  json["worker_memory"] = worker_memory;
  json["memory_bytes"] = memory_bytes;
  json["disk_bytes"] = disk_bytes;
  write_durably(file(), json.dump(2) + "\n", 0644);
}

void LocalCluster::start(LocalNode& node, std::vector<std::string> arguments) const {
  fs::create_directories(node.dir);
  fs::create_directories(log(node).parent_path());
  const std::string program = fs::read_symlink("/proc/self/exe");
  arguments.insert(arguments.begin(), {program, node.role, "--cluster", file(), "--dir", node.dir});
  std::vector<char*> pointers(arguments.size() + 1);
  for (size_t i = 0; i < arguments.size(); ++i) pointers[i] = arguments[i].data();

  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_addopen(&files, 0, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&files, 1, log(node).c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644);
  posix_spawn_file_actions_adddup2(&files, 1, 2);
  posix_spawn_file_actions_addclosefrom_np(&files, 3);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  const int error = posix_spawn(&node.pid, program.c_str(), &files, &attributes, pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  if (error != 0) throw std::system_error(error, std::generic_category(), "Cannot start " + node.name);
}

void note_if_keys_are_new(const fs::path& credentials, const std::vector<std::string>& made) {
  if (std::ranges::count(made, "coordinator.key") > 0)
    coordinator::give_word(credentials / coordinator::kNewKeysFile);
}

bool holds_job_store(const fs::path& dir) { return fs::exists(dir / "etcd" / "member" / "wal"); }

void await_end(const LocalNode& node) {
  const auto dying = [&] {
    return std::ifstream(fmt::format("/proc/{}/cmdline", node.pid)).peek() == EOF && !has_ended(node.pid);
  };
  for (const Stopwatch watch; dying() && watch.seconds() < kDyingS;) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
}

size_t stop_nodes(const std::vector<LocalNode>& nodes) {
  std::vector<LocalNode> left;
  std::ranges::copy_if(nodes, std::back_inserter(left), &LocalNode::running);
  const size_t count = left.size();
  for (const LocalNode& node : left) {
    kill(node.pid, node.role == "worker" ? SIGINT : SIGTERM);  // No worker stays to hand over its work.
    kill(node.pid, SIGCONT);
  }
  for (const Stopwatch watch; !left.empty(); std::this_thread::sleep_for(std::chrono::milliseconds(10))) {
    std::erase_if(left, [](const LocalNode& node) { return has_ended(node.pid); });
    for (const LocalNode& node : left) {
      if (watch.seconds() > kGentleStopS && node.running()) kill(node.pid, SIGKILL);
      if (watch.seconds() > kDyingS) throw std::runtime_error(node.name + " does not stop.");
    }
  }
  return count;
}

}  // namespace ringcheck::cli

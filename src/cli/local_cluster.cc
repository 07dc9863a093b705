#include "cli/local_cluster.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>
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

// A dying process loses its command line before it gives up its ports and locks. Its pid may since have gone
// to a thread of the kernel, which never has one.
bool has_ended(pid_t pid) {
  constexpr unsigned kKernelThreadFlag = 0x200000;
  std::error_code error;
  const bool one_thread = fs::hard_link_count(fmt::format("/proc/{}/task", pid), error) <= 3;
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), line);
  char state = 0;
  int64_t other = 0;
  unsigned flags = 0;
  std::istringstream(line.substr(line.rfind(')') + 1)) >> state >> other >> other >> other >> other >>
      other >> flags;
  return line.empty() || (state == 'Z' && (error || one_thread)) || (flags & kKernelThreadFlag) != 0;
}

// Holds new processes back until it is opened. They end if it goes away first.
class StartingGate {
 public:
  StartingGate() {
    if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends_.data()) != 0) fail();
  }
  ~StartingGate() { std::ranges::for_each(ends_, close); }
  StartingGate(const StartingGate&) = delete;
  StartingGate& operator=(const StartingGate&) = delete;

  pid_t add(std::vector<std::string> words, const fs::path& log) const {
    std::vector<char*> pointers(words.size() + 1);
    for (size_t i = 0; i < words.size(); ++i) pointers[i] = words[i].data();
    const int output = ::open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
    if (output < 0) throw std::system_error(errno, std::generic_category(), "Cannot write " + log.string());
    const pid_t pid = fork();
    if (pid == 0) wait_and_execute(pointers.data(), output);
    close(output);
    if (pid < 0) fail();
    return pid;
  }

  // Returns once each has executed its program, and so closed its end.
  void open() {
    char byte = 0;
    if (write(ends_[0], &byte, 1) != 1) fail();
    close(std::exchange(ends_[1], -1));
    std::ignore = read(ends_[0], &byte, 1);
  }

 private:
  [[noreturn]] static void fail() {
    throw std::system_error(errno, std::generic_category(), "Cannot start a node");
  }

  [[noreturn]] void wait_and_execute(char* const* words, int output) const {
    close(ends_[0]);
    setsid();
    if (char byte = 0; recv(ends_[1], &byte, 1, MSG_PEEK) != 1) _exit(1);
    dup2(::open("/dev/null", O_RDONLY), STDIN_FILENO);
    dup2(output, STDOUT_FILENO);
    dup2(output, STDERR_FILENO);
    close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
    execv(words[0], words);
    _exit(1);
  }

  std::array<int, 2> ends_{};  // This process's, and theirs.
};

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
  std::ifstream arguments;
  for (const Stopwatch watch;; std::this_thread::sleep_for(std::chrono::milliseconds(2))) {
    arguments = std::ifstream(fmt::format("/proc/{}/cmdline", pid));
    if (arguments.peek() != EOF) break;
    if (has_ended(pid) || watch.seconds() > kDyingS) return false;
  }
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

void LocalCluster::start(const std::map<size_t, std::vector<std::string>>& arguments) {
  const std::string program = fs::read_symlink("/proc/self/exe");
  StartingGate gate;
  for (auto [index, words] : arguments) {
    LocalNode& node = nodes.at(index);
    fs::create_directories(node.dir);
    fs::create_directories(log(node).parent_path());
    words.insert(words.begin(), {program, node.role, "--cluster", file(), "--dir", node.dir});
    node.pid = gate.add(std::move(words), log(node));
  }
  save();
  gate.open();
}

void note_if_keys_are_new(const fs::path& credentials, const std::vector<std::string>& made) {
  if (std::ranges::count(made, "coordinator.key") > 0)
    coordinator::give_word(credentials / coordinator::kNewKeysFile);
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

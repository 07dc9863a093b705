#include "coordinator/etcd/etcd_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>

#include "base/cluster_file.h"
#include "base/durable_file.h"
#include "base/error.h"
#include "base/printable.h"
#include "coordinator/etcd/etcd_client.h"
#include "net/http_client.h"

namespace ringcheck::coordinator {
namespace {

namespace fs = std::filesystem;

constexpr int kExecFailed = 127;
constexpr uintmax_t kMaxEtcdLogBytes = 16 << 20;

// From 3.5 on, a snapshot's record in the log has a third field, which the gate would take for damage. Early
// releases of 3.4 apply entries before they are in the log on disk, so a power cut would look like damage
// too.
bool is_usable(std::string_view version) {
  constexpr std::string_view kSeries = "3.4.";
  constexpr int kOldestPatch = 22;
  if (!version.starts_with(kSeries)) return false;
  int patch = 0;
  std::from_chars(version.data() + kSeries.size(), version.data() + version.size(), patch);
  return patch >= kOldestPatch;
}

std::string find_etcd(const std::string& program) {
  const char* path = std::getenv("PATH");
  std::istringstream folders(program.find('/') != std::string::npos || path == nullptr ? "." : path);
  for (std::string folder; std::getline(folders, folder, ':');) {
    const fs::path candidate = fs::absolute(fs::path(folder) / program);
    if (access(candidate.c_str(), X_OK) == 0 && fs::is_regular_file(candidate)) return candidate;
  }
  throw InputError(fmt::format("cannot run {}; install etcd-server, or give its path with --etcd", program));
}

// Runs between fork and exec, so it makes only system calls.
[[noreturn]] void become_etcd(char* const* arguments, const char* log, int folder_fd, pid_t parent) {
  // With no environment, no ETCD_* or proxy setting can change what the arguments say.
  const std::array<char*, 1> environment = {nullptr};
  const int log_fd = open(log, O_WRONLY | O_CREAT | O_APPEND, 0600);
  sigset_t none;
  sigemptyset(&none);
  // Its standard input is the folder, so that etcd holds the folder's lock until it is really gone.
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent && fchdir(folder_fd) == 0 &&
      dup2(folder_fd, 0) >= 0 && dup2(log_fd, 1) >= 0 && dup2(log_fd, 2) >= 0) {
    closefrom(3);
    sigprocmask(SIG_SETMASK, &none, nullptr);
    execve(arguments[0], arguments, environment.data());
  }
  _exit(kExecFailed);
}

void trim_etcd_log(const fs::path& log) {
  std::error_code error;
  if (fs::file_size(log, error) <= kMaxEtcdLogBytes || error) return;
  fs::copy_file(log, log.string() + ".1", fs::copy_options::overwrite_existing, error);
  fs::resize_file(log, 0, error);
}

}  // namespace

EtcdProcess::EtcdProcess(const std::string& program, const Folder& folder, int member)
    : program_(find_etcd(program)), folder_(folder), member_(member) {
  // One that does not run at all may be mended while this coordinator is up.
  if (const std::string version = ask_version(); !version.empty() && !is_usable(version))
    throw InputError(version_refusal(version));
}

// Empty if the program names none.
std::string EtcdProcess::ask_version() {
  constexpr std::string_view kLabel = "etcd Version: ";
  const int output = memfd_create("etcd-version", MFD_CLOEXEC);
  const fs::path path = fmt::format("/proc/self/fd/{}", output);
  run({program_, "--version"}, path, [deadline = Clock::now() + 10s] { return Clock::now() > deadline; });
  std::ifstream text(path);
  close(output);
  for (std::string line; std::getline(text, line);) {
    if (line.starts_with(kLabel)) return line.substr(kLabel.size());
  }
  return "";
}

std::string EtcdProcess::version_refusal(const std::string& version) const {
  return fmt::format(
      "{} {}, and the start gate needs etcd 3.4.22 or a later 3.4; install that, or give its "
      "path with --etcd",
      program_, version.empty() ? "names no version" : "is etcd " + printable(version));
}

std::vector<std::string> EtcdProcess::arguments(std::optional<uint64_t> seed) const {
  const auto url = [](int member) { return "unix://" + Folder::member_socket(member); };
  return {program_,
          fmt::format("--name=member{}", member_),
          "--data-dir=" + folder_.data().string(),
          "--listen-client-urls=unix://" + Folder::client_socket(),
          "--advertise-client-urls=unix://" + Folder::client_socket(),
          "--listen-peer-urls=" + url(member_),
          "--initial-advertise-peer-urls=" + url(member_),
          fmt::format("--initial-cluster=member0={},member1={},member2={}", url(0), url(1), url(2)),
          fmt::format("--initial-cluster-state={}", seed ? "new" : "existing"),
          fmt::format("--initial-cluster-token={}", seed.value_or(0)),
          "--pre-vote",
          "--heartbeat-interval=50",
          "--election-timeout=500",
          "--snapshot-count=10000",
          "--max-txn-ops=2048",
          "--auto-compaction-mode=revision",
          "--auto-compaction-retention=1000",
          "--quota-backend-bytes=-1",  // None. At its quota etcd would refuse results, too.
          "--logger=zap"};
}

// etcd syncs its files and their folder, but not the folders that lead to it.
void EtcdProcess::make_folder() const {
  if (!fs::create_directories(folder_.data() / "member")) return;
  fs::permissions(folder_.data(), fs::perms::owner_all);
  // A folder that this user cannot change has nothing new in it.
  for (fs::path path = folder_.data(); path.has_relative_path() && access(path.c_str(), R_OK | W_OK) == 0;
       path = path.parent_path())
    sync_path(path);
}

void EtcdProcess::start(std::optional<uint64_t> seed) {
  stop();
  started_at_ = Clock::now();
  const fs::path socket = folder_.socket_path(Folder::member_socket(member_));
  fs::remove(socket);
  fs::remove(folder_.socket_path(Folder::client_socket()));
  stopping_ = false;
  running_ = true;
  supervisor_ = std::thread(&EtcdProcess::supervise, this, seed);
  const auto deadline = Clock::now() + 3s;
  while (running_ && !fs::exists(socket) && Clock::now() < deadline) std::this_thread::sleep_for(5ms);
}

bool EtcdProcess::names_all_members(Duration timeout) const {
  const net::HttpReply reply =
      net::http_exchange({.socket_path = folder_.socket_path(Folder::member_socket(member_)),
                          .target = "/members",
                          .timeout = timeout});
  return reply.status == 200 && nlohmann::json::parse(reply.body, nullptr, false).size() == kCoordinatorCount;
}

void EtcdProcess::stop() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
    if (pid_ > 0) kill(pid_, SIGKILL);
  }
  if (supervisor_.joinable()) supervisor_.join();
}

void EtcdProcess::supervise(std::optional<uint64_t> seed) {
  // The program may have been replaced since the last start, and a newer one must not touch the data.
  if (const std::string version = ask_version(); !is_usable(version) && !stopping_) {
    spdlog::error("{}", version_refusal(version));
    failing_ = true;
    failures_on_data_ = 0;
    running_ = false;
    return;
  }
  const auto started = Clock::now();
  const int status = run(arguments(seed), folder_.etcd_log(), [] { return false; });
  const bool young = Clock::now() - started < 60s;
  if (!stopping_)
    spdlog::warn("etcd ended with wait status {:#x}; see {}", status, folder_.etcd_log().string());
  if (!stopping_ || !young) {
    failing_ = young && WIFEXITED(status);
    failures_on_data_ = failing_ && works_on_an_empty_folder() ? failures_on_data_ + 1 : 0;
  }
  running_ = false;
}

// Runs etcd until it ends or `enough` says so, and gives its wait status. The kernel sends the death signal
// when the thread that forked ends, so that thread waits for the child.
int EtcdProcess::run(std::vector<std::string> arguments, const fs::path& log,
                     const std::function<bool()>& enough) {
  std::vector<char*> pointers(arguments.size() + 1);
  for (size_t i = 0; i < arguments.size(); ++i) pointers[i] = arguments[i].data();
  const pid_t parent = getpid();

  std::unique_lock lock(mutex_);
  pid_ = stopping_ ? -1 : fork();
  if (pid_ == 0) become_etcd(pointers.data(), log.c_str(), folder_.sockets_fd(), parent);
  int status = 0;
  while (pid_ > 0 && waitpid(pid_, &status, WNOHANG) == 0) {
    lock.unlock();
    trim_etcd_log(log);
    if (enough()) kill(pid_, SIGKILL);
    std::this_thread::sleep_for(20ms);
    lock.lock();
  }
  pid_ = 0;
  return status;
}

bool EtcdProcess::works_on_an_empty_folder() {
  const fs::path data = folder_.path() / "etcd.control";
  const auto clean_up = [&] {
    std::error_code error;
    for (const char* socket : {"control:0", "control:1"}) fs::remove(folder_.socket_path(socket), error);
    fs::remove_all(data, error);
  };
  clean_up();
  const EtcdClient control(folder_.socket_path("control:0"));
  const auto deadline = Clock::now() + 10s;
  std::string version;
  run({program_, "--data-dir=" + data.string(), "--listen-client-urls=unix://control:0",
       "--advertise-client-urls=unix://control:0", "--listen-peer-urls=unix://control:1",
       "--initial-advertise-peer-urls=unix://control:1", "--initial-cluster=default=unix://control:1",
       "--heartbeat-interval=10", "--election-timeout=50", "--logger=zap", "--log-level=error"},
      folder_.etcd_log(), [&] {
        try {
          version = control.status(200ms).version;
        } catch (const EtcdError&) {
          return Clock::now() > deadline;
        }
        return true;
      });
  clean_up();
  if (is_usable(version)) return true;
  spdlog::error("{} does not run as etcd 3.4 on an empty folder either; check it, and the free space",
                program_);
  return false;
}

}  // namespace ringcheck::coordinator

#include "worker/own_secret.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <set>

#include "base/durable_file.h"
#include "base/wire.h"
#include "net/secrets.h"

namespace ringcheck::fleet {
namespace {

constexpr const char* kSecretFile = "ringcheck-worker-secret";
constexpr const char* kHomeFile = "ringcheck-worker-host";
constexpr size_t kSecretBytes = 32;
constexpr std::string_view kRevokedMark = "revoked";  // It follows the secret.

// Empty if it cannot be read.
std::string start_of(const std::filesystem::path& path) {
  std::string bytes(kSecretBytes, '\0');
  bytes.resize(std::ifstream(path, std::ios::binary).read(bytes.data(), kSecretBytes).gcount());
  return bytes;
}

void keep_for_id(const std::filesystem::path& path, const std::string& bytes) {
  try {
    write_durably(path, bytes, 0600);
  } catch (const std::system_error& error) {
    spdlog::warn("this worker may have another id after a restart: {}", error.what());
  }
}

// Where a folder was last used, and the names from which its id follows. Its encoding is a stored format.
struct Home {
  HostMachine machine;
  std::string path;
  std::string inode;  // With its device, so no other folder of a running machine has it.
  std::string first_host = machine.host;
  std::string first_path = path;
};

std::string inode_of(const std::filesystem::path& dir) {
  struct stat status{};
  return stat(dir.c_str(), &status) == 0 ? wire::encode(uint64_t{status.st_dev}, uint64_t{status.st_ino})
                                         : "";
}

// Clones of a whole disk have the same inodes, so those tell nothing about the machine beyond one boot. A
// copy that was left at the last path has a claim to the id as well.
bool is_same_worker(const Home& last, const Home& now) {
  const bool is_same_folder = last.inode == now.inode;
  const bool is_same_machine = last.machine.host == now.machine.host ||
                               (now.machine.marks.empty() ? is_same_folder && !now.machine.boot.empty() &&
                                                                last.machine.boot == now.machine.boot
                                                          : last.machine.marks == now.machine.marks);
  const auto secret_at = [](const Home& home) {
    return start_of(std::filesystem::path(home.path) / kSecretFile);
  };
  const bool has_left_a_copy = inode_of(last.path) != now.inode && secret_at(last) == secret_at(now);
  return is_same_machine && (last.path == now.path || (is_same_folder && !has_left_a_copy));
}

Home settle_in(const std::filesystem::path& dir, const HostMachine& machine) {
  Home now{machine, std::filesystem::canonical(dir), inode_of(dir)};
  std::ifstream file(dir / kHomeFile, std::ios::binary);
  const std::string noted(std::istreambuf_iterator<char>(file), {});
  if (const std::optional<Home> last = wire::decode<Home>(noted); last && is_same_worker(*last, now)) {
    now.first_host = last->first_host;
    now.first_path = last->first_path;
  }
  if (const std::string note = wire::encode(now); note != noted) keep_for_id(dir / kHomeFile, note);
  return now;
}

}  // namespace

HostMachine this_machine() {
  std::array<char, 256> host{};
  gethostname(host.data(), host.size() - 1);
  std::set<std::string> marks;
  std::error_code ignored;
  for (const auto& card : std::filesystem::directory_iterator("/sys/class/net", ignored)) {
    const bool is_permanent = start_of(card.path() / "addr_assign_type") == "0\n";
    if (is_permanent && std::filesystem::exists(card.path() / "device", ignored))
      marks.insert(start_of(card.path() / "address"));
  }
  if (!marks.empty()) marks.insert(start_of("/etc/machine-id"));  // Containers often share that.
  HostMachine machine{host.data(), "", start_of("/proc/sys/kernel/random/boot_id")};
  for (const std::string& mark : marks) machine.marks += mark;
  std::erase(machine.marks, '\n');
  return machine;
}

std::string own_secret(const std::filesystem::path& dir, const HostMachine& machine) {
  std::string stored = start_of(dir / kSecretFile);
  if (stored.size() < kSecretBytes) {
    stored = net::random_bytes(kSecretBytes);
    keep_for_id(dir / kSecretFile, stored);
  }
  // An image is often made of a machine on which a worker has run.
  const Home home = settle_in(dir, machine);
  return net::keyed_hash(stored, wire::encode(start_of("/etc/machine-id"), home.first_host, home.first_path));
}

void mark_revoked(const std::filesystem::path& dir) {
  keep_for_id(dir / kSecretFile, start_of(dir / kSecretFile).append(kRevokedMark));
}

bool is_marked_revoked(const std::filesystem::path& dir) {
  std::error_code missing;
  return std::filesystem::file_size(dir / kSecretFile, missing) == kSecretBytes + kRevokedMark.size();
}

}  // namespace ringcheck::fleet

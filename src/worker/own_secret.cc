#include "worker/own_secret.h"

#include <spdlog/spdlog.h>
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
constexpr const char* kHostFile = "ringcheck-worker-host";
constexpr size_t kSecretBytes = 32;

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

// The name that the machine had when it first used this folder.
std::string first_host(const std::filesystem::path& dir, const HostMachine& machine) {
  if (machine.marks.empty()) return machine.host;
  HostMachine noted;
  std::ifstream file(dir / kHostFile);
  if (std::getline(file, noted.marks) && std::getline(file, noted.host) && noted.marks == machine.marks)
    return noted.host;
  keep_for_id(dir / kHostFile, machine.marks + '\n' + machine.host + '\n');
  return machine.host;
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
  HostMachine machine{host.data(), ""};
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
  return net::keyed_hash(stored, wire::encode(start_of("/etc/machine-id"), first_host(dir, machine),
                                              std::filesystem::canonical(dir).string()));
}

}  // namespace ringcheck::fleet

#include "worker/own_secret.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <array>
#include <fstream>

#include "base/durable_file.h"
#include "base/wire.h"
#include "net/secrets.h"

namespace ringcheck::fleet {
namespace {

constexpr const char* kSecretFile = "ringcheck-worker-secret";
constexpr size_t kSecretBytes = 32;

// Empty if it cannot be read.
std::string start_of(const std::filesystem::path& path) {
  std::string bytes(kSecretBytes, '\0');
  bytes.resize(std::ifstream(path, std::ios::binary).read(bytes.data(), kSecretBytes).gcount());
  return bytes;
}

}  // namespace

std::string own_secret(const std::filesystem::path& dir) {
  std::string stored = start_of(dir / kSecretFile);
  if (stored.size() < kSecretBytes) {
    stored = net::random_bytes(kSecretBytes);
    try {
      write_durably(dir / kSecretFile, stored, 0600);
    } catch (const std::system_error& error) {
      spdlog::warn("this worker will have another id after a restart: {}", error.what());
    }
  }
  // An image is often made of a machine on which a worker has run.
  std::array<char, 256> host{};
  gethostname(host.data(), host.size() - 1);
  return net::keyed_hash(stored, wire::encode(start_of("/etc/machine-id"), std::string(host.data()),
                                              std::filesystem::canonical(dir).string()));
}

}  // namespace ringcheck::fleet

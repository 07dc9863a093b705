#include "worker/own_secret.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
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

// All of an Ethernet address. An InfiniBand one ends in its port's GUID, and begins with numbers that change.
std::string lasting_address(const std::filesystem::path& card) {
  constexpr size_t kGuidCharacters = 23;
  std::string address;
  std::ifstream(card / "address") >> address;
  return address.substr(address.size() - std::min(address.size(), kGuidCharacters));
}

void keep_for_id(const std::filesystem::path& path, const std::string& bytes) {
  try {
    write_durably(path, bytes, 0600);
  } catch (const std::system_error& error) {
    spdlog::warn("this worker may have another id after a restart: {}", error.what());
  }
}

// The names from which an id follows.
struct Origin {
  std::string host;
  std::string path;

  bool operator==(const Origin&) const = default;
};

// No other folder of a running machine has the same, nor one that is later given its number.
struct Inode {
  uint64_t device = 0;
  std::string birthmark;

  bool operator==(const Inode&) const = default;
};

// Where a folder was last used. Its encoding is a stored format.
struct Home {
  HostMachine machine;
  std::string path;
  Inode inode;
  Origin origin;
  std::vector<Origin> former{};
};

Inode inode_of(const std::filesystem::path& dir) {
  struct statx facts{};
  if (statx(AT_FDCWD, dir.c_str(), 0, STATX_INO | STATX_BTIME, &facts) != 0) return {};
  const statx_timestamp born = (facts.stx_mask & STATX_BTIME) != 0 ? facts.stx_btime : statx_timestamp{};
  return {uint64_t{facts.stx_dev_major} << 32 | facts.stx_dev_minor,
          wire::encode(uint64_t{facts.stx_ino}, static_cast<uint64_t>(born.tv_sec), uint64_t{born.tv_nsec})};
}

enum class Kinship : uint8_t { kSame, kPerhapsSame, kOther };

// Clones of a whole disk have the same inodes, so those tell nothing sure about the machine beyond one boot.
// A copy that was left at the last path has a claim to the id as well.
Kinship kinship(const Home& last, const Home& now) {
  const bool is_same_folder = last.inode == now.inode;
  const bool is_same_machine = last.machine.host == now.machine.host ||
                               (now.machine.marks.empty() ? is_same_folder && !now.machine.boot.empty() &&
                                                                last.machine.boot == now.machine.boot
                                                          : last.machine.marks == now.machine.marks);
  const auto secret_at = [](const Home& home) {
    return start_of(std::filesystem::path(home.path) / kSecretFile);
  };
  if (inode_of(last.path) != now.inode && secret_at(last) == secret_at(now))
    return last.origin == now.origin ? Kinship::kPerhapsSame : Kinship::kOther;
  // A machine with other cards under the same name was repaired, or is a clone that has yet to be named.
  if (!last.machine.marks.empty() && !now.machine.marks.empty() && last.machine.marks != now.machine.marks)
    return is_same_machine || last.origin == now.origin ? Kinship::kPerhapsSame : Kinship::kOther;
  if (is_same_machine && (last.path == now.path || is_same_folder)) return Kinship::kSame;
  if (last.origin == now.origin) return Kinship::kSame;
  // Without marks, nothing shows that this is another machine.
  return is_same_machine || now.machine.marks.empty() ? Kinship::kPerhapsSame : Kinship::kOther;
}

Home settle_in(const std::filesystem::path& dir, const HostMachine& machine) {
  const std::string path = std::filesystem::canonical(dir);
  Home now{machine, path, inode_of(dir), {machine.host, path}};
  std::ifstream file(dir / kHomeFile, std::ios::binary);
  const std::string noted(std::istreambuf_iterator<char>(file), {});
  const std::optional<Home> last = wire::decode<Home>(noted);
  const Kinship kin = last ? kinship(*last, now) : Kinship::kOther;
  if (kin != Kinship::kOther) now.former = last->former;
  if (kin == Kinship::kSame) now.origin = last->origin;
  if (kin == Kinship::kPerhapsSame) {
    now.origin.path += now.inode.birthmark + machine.marks;
    if (std::ranges::count(now.former, last->origin) == 0) now.former.push_back(last->origin);
  }
  if (const std::string note = wire::encode(now); note != noted) keep_for_id(dir / kHomeFile, note);
  return now;
}

}  // namespace

HostMachine this_machine(const std::filesystem::path& cards) {
  std::array<char, 256> host{};
  gethostname(host.data(), host.size() - 1);
  std::set<std::string> marks;
  std::error_code ignored;
  for (const auto& card : std::filesystem::directory_iterator(cards, ignored)) {
    const bool is_permanent = start_of(card.path() / "addr_assign_type") == "0\n";
    if (is_permanent && std::filesystem::exists(card.path() / "device", ignored))
      marks.insert(lasting_address(card));
  }
  if (!marks.empty()) marks.insert(start_of("/etc/machine-id"));  // Containers often share that.
  HostMachine machine{host.data(), "", start_of("/proc/sys/kernel/random/boot_id")};
  for (const std::string& mark : marks) machine.marks += mark;
  std::erase(machine.marks, '\n');
  return machine;
}

OwnSecret own_secret(const std::filesystem::path& dir, const HostMachine& machine) {
  std::string stored = start_of(dir / kSecretFile);
  if (stored.size() < kSecretBytes) {
    stored = net::random_bytes(kSecretBytes);
    keep_for_id(dir / kSecretFile, stored);
  }
  // An image is often made of a machine on which a worker has run.
  const Home home = settle_in(dir, machine);
  const auto secret_of = [&](const Origin& origin) {
    return net::keyed_hash(stored, wire::encode(start_of("/etc/machine-id"), origin.host, origin.path));
  };
  OwnSecret secret{secret_of(home.origin), {}};
  std::ranges::transform(home.former, std::back_inserter(secret.former), secret_of);
  return secret;
}

void mark_revoked(const std::filesystem::path& dir) {
  keep_for_id(dir / kSecretFile, start_of(dir / kSecretFile).append(kRevokedMark));
}

bool is_marked_revoked(const std::filesystem::path& dir) {
  std::error_code missing;
  return std::filesystem::file_size(dir / kSecretFile, missing) == kSecretBytes + kRevokedMark.size();
}

}  // namespace ringcheck::fleet

// The secret from which a worker's id follows. It is made at the first start, so a machine image needs none.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace ringcheck::fleet {

struct HostMachine {
  std::string host;
  // What a new host name leaves as it was: its machine id, and its network cards' addresses.
  std::string marks;
  std::string boot{};  // The same for all containers of a machine, until that restarts.
};
HostMachine this_machine(const std::filesystem::path& cards = "/sys/class/net");

struct OwnSecret {
  std::string present;
  std::vector<std::string> former;  // Of each worker that this one may be. It stays out if one is revoked.
};

// The secret stays while the folder keeps its path or its inode, and the machine its marks. A machine that
// has no marks is known by its name, or within one boot by the folder itself.
//
// Any other folder gets another, unless it has taken the first path of one that is gone. Where a move looks
// just like a copy or a clone, the last secret becomes a former one. If the disk refuses the secret, it lasts
// for this process.
OwnSecret own_secret(const std::filesystem::path& dir, const HostMachine& machine = this_machine());

// The mark lasts as long as the folder's secret, and goes with each copy.
void mark_revoked(const std::filesystem::path& dir);
bool is_marked_revoked(const std::filesystem::path& dir);

}  // namespace ringcheck::fleet

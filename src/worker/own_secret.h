// The secret from which a worker's id follows. It is made at the first start, so a machine image needs none.
#pragma once

#include <filesystem>
#include <string>

namespace ringcheck::fleet {

struct HostMachine {
  std::string host;
  // What a new host name leaves as it was: its machine id, and its network cards' addresses.
  std::string marks;
  std::string boot{};  // The same for all containers of a machine, until that restarts.
};
HostMachine this_machine();

// The same for each start with this folder on this machine, whatever either is called by then. A copy of the
// folder at another path, or on a machine with other marks, gives another. A machine that has no marks is
// known by its name, or within one boot by the folder itself. If the disk refuses the secret, it lasts for
// this process.
std::string own_secret(const std::filesystem::path& dir, const HostMachine& machine = this_machine());

// The mark lasts as long as the folder's secret, and goes with each copy.
void mark_revoked(const std::filesystem::path& dir);
bool is_marked_revoked(const std::filesystem::path& dir);

}  // namespace ringcheck::fleet

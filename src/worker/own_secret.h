// The secret from which a worker's id follows. It is made at the first start, so a machine image needs none.
#pragma once

#include <filesystem>
#include <string>

namespace ringcheck::fleet {

// The same for each start with this folder on this machine. A copy of the folder at another path, or on a
// machine with another name or machine id, gives another. If the disk refuses it, it lasts for this process.
std::string own_secret(const std::filesystem::path& dir);

}  // namespace ringcheck::fleet

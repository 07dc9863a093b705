#include "coordinator/common/folder.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <unistd.h>

#include <fstream>
#include <thread>

#include "base/error.h"
#include "coordinator/common/clock.h"

namespace ringcheck::coordinator {

namespace fs = std::filesystem;

Folder::Folder(const fs::path& path, int index) : path_(fs::absolute(path)) {
  const fs::path sockets = path_ / "sockets";
  fs::create_directories(sockets);
  fs::permissions(sockets, fs::perms::owner_all);
  sockets_fd_ = open(sockets.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (sockets_fd_ < 0) throw std::system_error(errno, std::generic_category(), sockets.string());

  // The etcd of a coordinator that was just killed takes a moment to die.
  const auto deadline = Clock::now() + 3s;
  while (flock(sockets_fd_, LOCK_EX | LOCK_NB) != 0) {
    if (Clock::now() > deadline)
      throw InputError(fmt::format("another coordinator is using {}", path_.string()));
    std::this_thread::sleep_for(10ms);
  }

  // Two members with one disk image would be one member with two votes.
  int owner = -1;
  if (!(std::ifstream(path_ / "index") >> owner)) {
    std::ofstream(path_ / "index") << index << '\n';
  } else if (owner != index) {
    throw InputError(
        fmt::format("{} is the folder of coordinator {}; give coordinator {} its own, or an empty one",
                    path_.string(), owner, index));
  }
}

Folder::~Folder() { close(sockets_fd_); }

std::string Folder::socket_path(const std::string& name) const {
  return fmt::format("/proc/self/fd/{}/{}", sockets_fd_, name);
}

}  // namespace ringcheck::coordinator

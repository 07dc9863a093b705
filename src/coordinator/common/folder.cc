#include "coordinator/common/folder.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <thread>

#include "base/cluster_file.h"
#include "base/durable_file.h"
#include "base/error.h"
#include "coordinator/common/clock.h"

namespace ringcheck::coordinator {
namespace {

namespace fs = std::filesystem;

// Two members with one disk image would be one member with two votes. The file names its owner three times,
// so that damage is outvoted and then mended. Up to 0.2.0 it named it once.
void claim(const fs::path& folder, int index) {
  std::ifstream file(folder / "index");
  const std::string text(std::istreambuf_iterator<char>(file), {});
  const std::ptrdiff_t votes = text.size() > 2 ? 2 : 1;
  for (int owner = 0; owner < kCoordinatorCount; ++owner) {
    if (owner == index || std::ranges::count(text, '0' + owner) < votes) continue;
    throw InputError(
        fmt::format("{} is the folder of coordinator {}; give coordinator {} its own, or an empty one",
                    folder.string(), owner, index));
  }
  const std::string sound = fmt::format("{0} {0} {0}\n", index);
  if (text != sound) write_durably(folder / "index", sound, 0644);
}

}  // namespace

std::vector<fs::path> wal_files(const fs::path& data_dir) {
  const fs::path folder = wal_folder(data_dir);
  if (!fs::exists(folder)) return {};
  std::vector<fs::path> files;
  for (const auto& entry : fs::directory_iterator(folder)) {
    if (entry.path().extension() == ".wal") files.push_back(entry.path());
  }
  std::ranges::sort(files);
  return files;
}

std::string read_past_damage(const fs::path& path, uint64_t start, size_t bytes) {
  constexpr size_t kPageBytes = 4096;
  std::ifstream file(path, std::ios::binary);
  if (!file) throw std::system_error(errno, std::generic_category(), "cannot read " + path.string());
  std::string part(bytes, '\0');
  const auto read = [&](size_t offset, size_t count) {
    file.clear();
    return !file.seekg(static_cast<std::streamoff>(start + offset))
                .read(&part[offset], static_cast<std::streamsize>(count))
                .bad();
  };
  if (read(0, bytes)) return part;
  for (size_t offset = 0; offset < bytes; offset += kPageBytes)
    read(offset, std::min(kPageBytes, bytes - offset));
  return part;
}

bool holds_job_store(const fs::path& dir) {
  const auto has_data = [&](const char* name) {
    return fs::exists(wal_folder(dir / name)) || fs::exists(database_file(dir / name));
  };
  return has_data(Folder::kDataName) || has_data(Folder::kRebuiltDataName);
}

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

  try {
    claim(path_, index);
  } catch (...) {
    close(sockets_fd_);
    throw;
  }
}

Folder::~Folder() { close(sockets_fd_); }

std::string Folder::socket_path(const std::string& name) const {
  return fmt::format("/proc/self/fd/{}/{}", sockets_fd_, name);
}

}  // namespace ringcheck::coordinator

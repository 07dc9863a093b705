// A coordinator's folder, locked for as long as this object or the etcd that inherits the lock lives.
// Thread-safe.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

namespace ringcheck::coordinator {

// Where etcd keeps its files in a data folder.
inline std::filesystem::path database_file(const std::filesystem::path& data_dir) {
  return data_dir / "member" / "snap" / "db";
}
inline std::filesystem::path wal_folder(const std::filesystem::path& data_dir) {
  return data_dir / "member" / "wal";
}
// Oldest first. Throws std::system_error.
std::vector<std::filesystem::path> wal_files(const std::filesystem::path& data_dir);

// A part of such a file, in which a page that cannot be read stays blank. Throws std::system_error.
std::string read_past_damage(const std::filesystem::path& path, uint64_t start, size_t bytes);

// Whether a coordinator's etcd has ever started in that folder.
bool holds_job_store(const std::filesystem::path& dir);

class Folder {
 public:
  static constexpr const char* kDataName = "etcd";
  static constexpr const char* kRebuiltDataName = "etcd.rebuilt";

  // Makes the folder if need be. Throws InputError if it is in use, or is another coordinator's.
  Folder(const std::filesystem::path& path, int index);
  ~Folder();
  Folder(const Folder&) = delete;
  Folder& operator=(const Folder&) = delete;

  const std::filesystem::path& path() const { return path_; }
  std::filesystem::path data() const { return path_ / kDataName; }
  std::filesystem::path rebuilt_data() const { return path_ / kRebuiltDataName; }
  std::filesystem::path damaged_data() const { return path_ / "etcd.damaged"; }
  // It has a folder for each store that was set aside with jobs of its own. Only the operator deletes those.
  std::filesystem::path given_up_data() const { return path_ / "etcd.given-up"; }
  std::filesystem::path etcd_log() const { return path_ / "etcd.log"; }

  // The folder of etcd's sockets, which only this user can enter. It is etcd's working directory.
  int sockets_fd() const { return sockets_fd_; }

  // etcd takes a socket's name for a host and a port, so each name has a colon.
  static std::string client_socket() { return "client:0"; }
  static std::string member_socket(int member) { return "member" + std::to_string(member) + ":0"; }

  // A path to one of those sockets that fits a socket address, however long the folder's own path is.
  std::string socket_path(const std::string& name) const;

 private:
  std::filesystem::path path_;
  int sockets_fd_ = -1;
};

}  // namespace ringcheck::coordinator

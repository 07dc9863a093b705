// The nodes that `up` starts in a folder, as its cluster.json lists them. For one thread.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "base/cluster_file.h"

namespace ringcheck::cli {

struct LocalNode {
  std::string name;
  std::string role;  // "coordinator" or "worker".
  pid_t pid = 0;
  std::string dir;

  // True if `pid` is still this node, and not some later process. It waits for one that is dying, or is
  // executing itself afresh.
  bool running() const;
};

// Holds the folder's lock, so one `up` or `down` works on it at a time.
class LocalCluster {
 public:
  // Reads the folder's cluster.json, if it has one. Throws InputError if `up` did not write that.
  explicit LocalCluster(const std::filesystem::path& dir);
  ~LocalCluster();
  LocalCluster(const LocalCluster&) = delete;
  LocalCluster& operator=(const LocalCluster&) = delete;

  std::filesystem::path file() const { return dir / "cluster.json"; }
  std::filesystem::path log(const LocalNode& node) const { return dir / "logs" / (node.name + ".log"); }
  void save() const;

  // Runs this program for some of `nodes`, each in a session of its own, with its folder and these arguments.
  // None runs before its pid is saved, however this process ends.
  void start(const std::map<size_t, std::vector<std::string>>& arguments);

  const std::filesystem::path dir;
  uint16_t port = 0;          // The first one; 0 for a new cluster.
  std::string worker_memory;  // As the user gave it; if empty, the workers share `memory_bytes`.
  uint64_t memory_bytes = 0;
  uint64_t disk_bytes = 0;  // For all workers together.
  std::vector<LocalNode> nodes;

 private:
  int lock_fd_;
};

// A coordinator's three ports are neighbours.
inline constexpr int kPortsOfCoordinator = 3;
CoordinatorAddress coordinator_at(const std::string& host, uint16_t first_port);

// Call it with what make_credentials() has made. New keys ask for a cluster to be founded.
void note_if_keys_are_new(const std::filesystem::path& credentials, const std::vector<std::string>& made);

// Returns once they are gone, with the number that were running.
size_t stop_nodes(const std::vector<LocalNode>& nodes);

}  // namespace ringcheck::cli

#include "base/machine_memory.h"

#include <sys/resource.h>

#include <algorithm>
#include <fstream>
#include <limits>
#include <string>

namespace ringcheck {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kUnlimited = std::numeric_limits<uint64_t>::max();

// A container may see its own cgroup at the mount point, or any ancestor of it, while /proc gives the whole
// path. So every tail of the path is tried, with all its ancestors.
uint64_t least_limit(const fs::path& mount, const fs::path& group, const char* file) {
  uint64_t least = kUnlimited;
  for (auto first = group.begin(); first != group.end(); ++first) {
    fs::path folder = mount;
    for (auto part = first; part != group.end(); ++part) folder /= *part;
    if (std::error_code error; !fs::exists(folder, error)) continue;
    for (auto part = first; part != group.end(); ++part, folder = folder.parent_path()) {
      if (uint64_t limit = 0; std::ifstream(folder / file) >> limit) least = std::min(least, limit);
    }
    break;
  }
  uint64_t limit = 0;
  return std::ifstream(mount / file) >> limit ? std::min(least, limit) : least;
}

// A line is ID:CONTROLLERS:PATH, and names no controllers in v2.
uint64_t cgroup_limit(const fs::path& root) {
  uint64_t least = kUnlimited;
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string id, controllers, path; std::getline(groups, id, ':') &&
                                          std::getline(groups, controllers, ':') &&
                                          std::getline(groups, path);) {
    const fs::path group = fs::path(path).relative_path();
    if (controllers.empty()) {
      least = std::min(least, least_limit(root / "sys/fs/cgroup", group, "memory.max"));
    } else if (controllers.find("memory") != std::string::npos) {
      least = std::min(least, least_limit(root / "sys/fs/cgroup/memory", group, "memory.limit_in_bytes"));
    }
  }
  return least;
}

}  // namespace

MachineMemory machine_memory(const fs::path& root) {
  uint64_t limit = cgroup_limit(root);
  // Code, stacks and the allocator's reserves also count as address space.
  if (rlimit space{}; getrlimit(RLIMIT_AS, &space) == 0)
    limit = std::min<uint64_t>(limit, space.rlim_cur / 2);
  MachineMemory memory{limit, limit};
  std::ifstream machine(root / "proc/meminfo");
  for (std::string word; machine >> word;) {
    uint64_t* field = word == "MemTotal:"       ? &memory.total_bytes
                      : word == "MemAvailable:" ? &memory.available_bytes
                                                : nullptr;
    if (uint64_t kib = 0; field != nullptr && machine >> kib) *field = std::min(limit, kib << 10);
  }
  return memory;
}

}  // namespace ringcheck

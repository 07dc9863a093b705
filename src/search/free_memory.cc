#include "search/free_memory.h"

#include <sys/resource.h>

#include <algorithm>
#include <fstream>
#include <limits>
#include <string>

namespace ringcheck::search {

uint64_t free_memory_bytes() {
  uint64_t bytes = std::numeric_limits<uint64_t>::max();
  std::ifstream machine("/proc/meminfo");
  for (std::string word; machine >> word;) {
    if (uint64_t kib = 0; word == "MemAvailable:" && machine >> kib) {
      bytes = kib << 10;
    }
  }
  if (uint64_t limit = 0; std::ifstream("/sys/fs/cgroup/memory.max") >> limit) {
    bytes = std::min(bytes, limit);
  }
  // Code, stacks and the allocator's reserves also count as address space.
  if (rlimit limit{}; getrlimit(RLIMIT_AS, &limit) == 0) {
    bytes = std::min<uint64_t>(bytes, limit.rlim_cur / 2);
  }
  return bytes;
}

}  // namespace ringcheck::search

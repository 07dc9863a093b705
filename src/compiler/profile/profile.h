// Says where a variant's states come from. It takes the first levels of the search as a sample, and counts
// how many states would be left if one thing in them were forgotten. It forgets the thing that leaves the
// fewest, and then asks again, so that the factors multiply.
//
// The sample is counted and not timed, so a profile depends on the variant alone. Thread-safe.
#pragma once

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "language/program.h"

namespace ringcheck {

struct StateSource {
  std::string kind;
  std::string name;
  uint64_t values = 0;  // How many it has in the sample.
  uint64_t alone = 0;   // The states that are left if only this is forgotten.
  uint64_t left = 0;    // Those left if the sources before it are forgotten too.
  // The kind and name of each thing whose value can be told from this one's. They are forgotten together.
  std::vector<std::pair<std::string, std::string>> implies;
  std::vector<std::string> lines;  // The first few that change it, each as FILE:LINE.
};

struct Profile {
  uint64_t states = 0;  // Of levels 0 to `depth`.
  uint32_t depth = 0;
  bool whole = false;  // The variant has no others.
  std::vector<StateSource> sources;
};

// Compiles the program in this process, and throws as compile() does. The rest takes a few seconds, and under
// 100 MiB.
Profile profile_states(const Program& program);

}  // namespace ringcheck

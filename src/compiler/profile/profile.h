// Says where a variant's states come from. It takes the first levels of the search as a sample, and counts
// how many states would be left if one thing in them were forgotten. It forgets the thing that leaves the
// fewest, and then asks again, so that the factors multiply.
//
// The sample is counted and not timed, so a profile depends on the variant alone. Thread-safe.
#pragma once

#include <cstdint>
#include <optional>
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
  std::vector<std::string> lines;  // Those that change it, as "12", or as "lib.ring:12" in an import.
};

struct Profile {
  uint64_t states = 0;  // Of levels 0 to `depth`.
  uint32_t depth = 0;
  bool whole = false;  // The variant has no others.
  std::vector<StateSource> sources;
  uint64_t delivered = 0;  // The most messages that any of the states has delivered.
};

// Compiles the program in this process, and throws as compile() does. The rest takes a few seconds, and under
// 100 MiB.
Profile profile_states(const Program& program);

// How many states it takes the program to get as far as the sample of another: to its own end, to that depth,
// or to more messages. Nothing, if that is more than `most`. It costs and throws as profile_states() does.
std::optional<uint64_t> states_to_pass(const Program& program, const Profile& sample, uint64_t most);

}  // namespace ringcheck

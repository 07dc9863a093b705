#pragma once

#include <cstdint>
#include <string>

namespace ringcheck {

// A variant whose threads go on through errors, on any transport, and keep all that they see. It is far too
// large to search, and is meant for random runs.
std::string random_onlookers(uint64_t seed);

}  // namespace ringcheck

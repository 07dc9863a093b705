#pragma once

#include <cstdint>
#include <string>

namespace ringcheck {

// A variant whose verdict turns on the faults that come before an `abort`, or, for one seed in three, on
// which of several goals stay within reach.
std::string random_giving_up(uint64_t seed);

}  // namespace ringcheck

#pragma once

#include <cstdint>
#include <string>

namespace ringcheck {

// A variant whose verdict turns on what caused the error before an `abort`, or, for one seed in three, on
// which of several goals stay within reach.
std::string random_excuses(uint64_t seed);

}  // namespace ringcheck

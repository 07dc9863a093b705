#pragma once

#include <cstdint>
#include <string>

namespace ringcheck {

// A variant whose verdict turns on what caused the error before an `abort`, or, for one seed in three, on
// which of several goals stay within reach.
std::string random_excuses(uint64_t seed);

// One that aborts beside the refusals and time-outs of an `srd` queue pair.
std::string random_refusals(uint64_t seed);

}  // namespace ringcheck

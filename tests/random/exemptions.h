#pragma once

#include <cstdint>
#include <string>

namespace ringcheck {

// Lanes, streams and processes that can hang or be shut down, with `exempt` lines on constants, crashes and
// words. For every other seed, a variant of another source with such lines on its own words.
std::string random_exemptions(uint64_t seed);

}  // namespace ringcheck

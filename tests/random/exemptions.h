#pragma once

#include <cstdint>
#include <string>

namespace ringcheck {

// Lanes, streams and processes that can hang or be shut down, with `exempt` lines on constants, crashes and
// words.
std::string random_exemptions(uint64_t seed);

}  // namespace ringcheck

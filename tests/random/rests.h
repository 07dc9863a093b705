#pragma once

#include <cstdint>
#include <string>

namespace ringcheck {

// A variant whose threads leave much to the fabric, and which is judged by the quiet states that follow.
std::string random_rests(uint64_t seed);

}  // namespace ringcheck

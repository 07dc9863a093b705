// How long a thread may run without taking a step. Both engines count the same rounds.
#pragma once

#include <cstdint>
#include <string>

#include "base/error.h"

namespace ringcheck {

// A loop is `endless` if its thread comes back to it with the same variables. From this round on, each round
// is compared with the last one whose number was a power of two (Brent).
inline constexpr int64_t kFirstComparedRound = 1 << 10;

// Under OldRules::long_loops_are_endless, so many rounds of one loop are `endless` instead.
inline constexpr int64_t kOldEndlessRounds = 100'000;

// Of all loops together. They can run for years and never repeat, so the search gives up.
inline constexpr int64_t kMaxRounds = 20'000'000;

[[noreturn]] inline void give_up_on_rounds(int64_t line) {
  throw InputError("the loops around line " + std::to_string(line) +
                   " reach the limit of 20,000,000 rounds without taking a step");
}

}  // namespace ringcheck

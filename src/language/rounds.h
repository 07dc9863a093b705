// How long a thread may run without taking a step. Both engines count the same rounds.
#pragma once

#include <cstdint>
#include <string>

#include "base/error.h"

namespace ringcheck {

// Of one loop: an `endless` violation.
inline constexpr int64_t kEndlessRounds = 100'000;

// Of all loops together. Nested loops can run for years with none of them endless, so the search gives up.
inline constexpr int64_t kMaxRounds = 20'000'000;

[[noreturn]] inline void give_up_on_rounds(int64_t line) {
  throw InputError("the loops around line " + std::to_string(line) +
                   " reach the limit of 20,000,000 rounds without taking a step");
}

}  // namespace ringcheck

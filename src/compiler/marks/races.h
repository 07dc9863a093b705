// Looks in a state for what could have come before a step that was taken at once, and would have mattered.
#pragma once

#include <optional>

#include "compiler/marks/trials.h"

namespace ringcheck::compiler {

struct Race {
  uint32_t word = 0;
  uint32_t reader = kNone;  // Whose load could have had another view; or kNone, if a write came too early.
};

std::optional<Race> find_race(const MarkTable& table, Trials& trials, const uint64_t* state,
                              const Marks& marks);

}  // namespace ringcheck::compiler

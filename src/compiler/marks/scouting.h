// Learns from a few seeded runs where marks pay and meet no race. Nothing rests on it but time, and what it
// gives depends on the variant alone.
#pragma once

#include <optional>

#include "compiler/marks/mark_table.h"

namespace ringcheck::compiler {

struct Scouted {
  Trust trust;
  size_t most_marks = 0;  // That a state should have room for.
};

// Gives nothing if too few steps can be taken at once.
std::optional<Scouted> scout_marks(const NativeModel& model);

}  // namespace ringcheck::compiler

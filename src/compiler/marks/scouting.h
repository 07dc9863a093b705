// Learns from a few seeded runs where marks pay and meet no race. Nothing rests on it but time, and what it
// gives depends on the variant alone.
#pragma once

#include "compiler/marks/mark_table.h"

namespace ringcheck::compiler {

// Marks do not pay if too few steps can be taken at once.
Scouted scout_marks(const NativeModel& model);

}  // namespace ringcheck::compiler

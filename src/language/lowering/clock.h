// The thread that finds a timer which is held back for ever.
#pragma once

#include "language/lowering/program_builder.h"

namespace ringcheck::language {

// It adds nothing to a variant without `outlasts`. All threads must be lowered.
void add_clock(ProgramBuilder& builder);

}  // namespace ringcheck::language

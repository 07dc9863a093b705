// The declarations of a variant whose hosts can crash. Each function may throw SourceError.
#pragma once

#include "language/lowering/program_builder.h"

namespace ringcheck::language {

void add_crash_mark(Program& program, uint32_t host);

// The crash mark of a host that the text at `where` needs to have one.
uint32_t needed_crash_mark(const Program& program, uint32_t host, Location where);

// Follows the last declaration. It refuses what is not modelled, and drops the persistence of hosts that
// cannot crash. `budget` is where `crashes` is set.
void check_crashes(ProgramBuilder& builder, Location budget);

}  // namespace ringcheck::language

// The lines that say after which faults a thread may give up.
#pragma once

#include <span>

#include "language/lowering/program_builder.h"

namespace ringcheck::language {

// Sets Program::tally, permits and survived, and Thread::may_abort, once all else is lowered. Throws
// SourceError.
void lower_may_abort(ProgramBuilder& builder, std::span<const Declaration* const> lines);

}  // namespace ringcheck::language

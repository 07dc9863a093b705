// Timers and armed queues. Each function may throw SourceError.
#pragma once

#include "language/lowering/program_builder.h"

namespace ringcheck::language {

void declare_timer(ProgramBuilder& builder, const Declaration& declaration);

// Fills Program::armed_queues, once all is lowered and the shared queues are connected.
void connect_signals(Program& program);

}  // namespace ringcheck::language

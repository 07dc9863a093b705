// What each transport allows.
#pragma once

#include "language/program.h"

namespace ringcheck::language {

// Once all is declared: refuses what the queue pair's transport cannot do, and gives it the settings that the
// transport implies. `where` is its declaration. Throws SourceError.
void check_transport(const Program& program, QueuePair& pair, Location where);

}  // namespace ringcheck::language

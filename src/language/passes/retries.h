// Under `srd` a refusal breaks nothing, so it is routine where it is tried again until a receive comes.
#pragma once

#include "language/program.h"

namespace ringcheck::language {

// Sets Instruction::tries_again and QueuePair::retries. A refusal is routine only if both hold.
void mark_retries(Program& program);

}  // namespace ringcheck::language

// Tests, in one state, the claims on which pruning rests.
#pragma once

#include "compiler/stepper.h"

namespace ringcheck::compiler {

// Throws std::logic_error if two actions that the table takes to commute are both enabled, and the two orders
// of taking them do not lead to the same states.
void check_commutation(const ActionTable& table, Stepper& stepper, const uint64_t* state);

}  // namespace ringcheck::compiler

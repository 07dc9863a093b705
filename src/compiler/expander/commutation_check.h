// Tests, in one state, the claims on which pruning rests.
#pragma once

#include "compiler/expander/stepper.h"

namespace ringcheck::compiler {

// Throws std::logic_error if, under some order, a successor would skip an action that is not enabled there,
// or that leads to a state which taking the two actions the other way round does not.
void check_commutation(const ActionTable& table, Stepper& stepper, const uint64_t* state);

}  // namespace ringcheck::compiler

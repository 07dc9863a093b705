// An arm whose guard fails on the thread's own variables has no step. To try it would cost a copy of the
// state, so `scan` leaves it out.
#pragma once

#include "compiler/actions/actions.h"
#include "compiler/code/codegen.h"

namespace ringcheck::compiler {

// `candidates` has a bit for each of the actions.
Value without_closed_arms(const Codegen& codegen, std::span<const Action> actions, Value candidates);

}  // namespace ringcheck::compiler

// A literal state with its dead values left out. States with one key have the same merged steps, to states
// that again have one key.
#pragma once

#include <string>

#include "merge/plan.h"
#include "reference/fabric/fabric.h"

namespace ringcheck::merged {

// Replaces `bytes`. The state must have no eager step left.
void write_key(const Plan& plan, const Fabric& fabric, const State& state, std::string& bytes);

}  // namespace ringcheck::merged

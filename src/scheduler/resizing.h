// Moves workers between large jobs, towards their shares. A move stops a search for a moment, so moves that
// only gain speed are few and large. No move loses work: a group changes between two levels, and a job that
// is set aside first writes a checkpoint, from which it later goes on.
#pragma once

#include "scheduler/shares.h"

namespace ringcheck::fleet {

void resize(State& state, const std::vector<Share>& shares);

}  // namespace ringcheck::fleet

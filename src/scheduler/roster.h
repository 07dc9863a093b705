// Which workers stay registered while they are out of service, so that a job may wait for them.
//
// A spot machine does not come back: another comes, under a new name. Nothing tells which is meant to replace
// which, and a job cares only for how much room there will be. So each newcomer takes the place of one worker
// that is no larger. If that one returns after all, it is a newcomer itself.
#pragma once

#include "scheduler/state.h"

namespace ringcheck::fleet {

// For a worker that is new to the roster, or had been replaced.
void take_a_place(State& state, WorkerEntry& newcomer);
// For one that has just been lost. Its replacement may have come first.
void give_up_place(State& state, WorkerEntry& lost);

// Strikes off those that are gone, and have been replaced or are long absent.
void prune_roster(State& state);

}  // namespace ringcheck::fleet

// Which workers stay registered while they are out of service, so that a job may wait for them.
//
// A spot machine does not come back: another comes, under a new name. Nothing tells which is meant to replace
// which, and a job cares only for how much room there will be. So each newcomer takes the place of one worker
// that is no larger. If that one returns after all, it is a newcomer itself.
//
// That is only a guess, and no job may end by it while the machine reboots. So jobs still wait for a worker
// that seems replaced, to the roster's expiry. Only one that has said that it is a spot machine gets less: as
// long as a reboot takes, or nothing once it was told to stop.
#pragma once

#include "scheduler/state.h"

namespace ringcheck::fleet {

// The highest WorkerEntry::number.
uint64_t last_worker(const State& state);

// For a worker that is new to the roster, or had been replaced.
void take_a_place(State& state, WorkerEntry& newcomer);
// For one that has just been lost. Its replacement may have come first.
void give_up_place(State& state, WorkerEntry& lost);
// For a new name. False unless that is a registered worker, whose old name is then given up.
bool take_own_place(State& state, WorkerEntry& newcomer);

// Its WorkerEntry::grace_ms, while it has not been told to stop.
int64_t grace_ms_of(const Hello& hello);
// Whether the job has no more reason to wait for it, since it has been replaced.
bool is_written_off(const State& state, const JobEntry& job, const WorkerEntry& worker);

// Strikes off those that are gone, and are written off or are long absent.
void prune_roster(State& state);

}  // namespace ringcheck::fleet

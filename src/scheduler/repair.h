// Takes dead, silent and cut-off workers out of groups, and ends a job that is the cause of their trouble.
//
// Partitions and failing machines must never end a job, so it takes evidence. A worker that is killed
// leaves no word, and then only a long run of deaths
// counts, which strike one small group and spare the rest of the fleet.
#pragma once

#include "scheduler/state.h"

namespace ringcheck::fleet {

enum class Loss : uint8_t { kDied, kSilent };

// How long a job sits out a member's absence, or 0 if only the usual time-outs apply.
int64_t patience_ms(const State& state, const JobEntry& job);

// The worker is no longer present, and its groups go on without it.
void lose_worker(State& state, WorkerEntry& worker, Loss loss, const std::string& cause);
// The job's search goes back to a checkpoint, without this member.
void lose_member(State& state, JobEntry& job, WorkerEntry& worker, const std::string& cause);
// The search repairs that by itself, but no fault should cause one.
void note_failed_check(State& state, const JobEntry& job, const WorkerEntry& leader);
// A process that was taken for dead is alive.
void refund_loss(State& state, WorkerId worker);

// Loses the workers whose time is up or that have handed over their work, and prunes the roster.
void check_workers(State& state);
// Marks the workers that get under a third of the usual share of a core.
void check_speeds(State& state);
// If members cannot reach each other, takes out as few as will end that.
void check_suspects(State& state, JobEntry& job);
// Dissolves a group whose members all wait for each other and blame nobody. It forms again from its logs.
void check_deadlock(State& state, JobEntry& job);

}  // namespace ringcheck::fleet

// Keeps revoked workers out, and their work out of results. A job's note names each worker that has had a
// part in it. The store voids a `safe` that names a revoked one, so starting again here only saves time.
#pragma once

#include "scheduler/state.h"

namespace ringcheck::fleet {

// Acts on State::revoked: puts those workers out, and begins their jobs again.
void expel_revoked(State& state);

// For a worker's word on the job's present search. If it shows that the job's note was lost, nobody knows
// whose work is in that search, so the job begins again. False if it goes on.
bool begin_again_if_unnamed(State& state, JobEntry& job, uint32_t saved_names);

// For a worker that has logs of the job. Unless the note names it, nobody knows whose states are in them, as
// that note may have been lost. They are then deleted.
void take_logs(State& state, JobEntry& job, WorkerEntry& worker);

std::vector<std::string> former_ids_of(const Hello& hello);

// Refuses the worker if it is revoked, under any of its ids, and says whether it did.
bool turn_away(State& state, LinkId link, const Hello& hello);

// Each worker with one of these for its name or its id, of those that are registered, knock, or have had a
// part in an unfinished job.
std::set<WorkerIdentity> find_workers(const State& state, const std::set<std::string>& names_or_ids);

// All the ids of each registered worker that has former ones, oldest first.
std::vector<std::vector<std::string>> find_lineages(const State& state);

}  // namespace ringcheck::fleet

// Keeps revoked workers out, and their work out of results. A job's note names each worker that has had a
// part in it. The store voids a `safe` that names a revoked one, so starting again here only saves time.
//
// A note can go back in time with the coordinators' disks, and then grow again with other names. So each
// group has a digest of its saved names, which its members keep beside their logs, and the note has every
// digest that it has had. Work under a digest that it lacks is thrown away.
#pragma once

#include "scheduler/state.h"

namespace ringcheck::fleet {

// Acts on State::revoked: puts those workers out, and begins their jobs again.
void expel_revoked(State& state);

void add_name(JobNote& note, const WorkerIdentity& worker);
uint64_t saved_names_digest(const JobEntry& job);  // As in Group.

// For a worker's word on the job's present search. If it shows that the job's note was lost, nobody knows
// whose work is in that search, so the job begins again. False if it goes on.
bool begin_again_if_unnamed(State& state, JobEntry& job, uint64_t names_digest);

// For a worker that has logs of the job. Unless the note names it, nobody knows whose states are in them, as
// that note may have been lost. They are then deleted.
void take_logs(State& state, JobEntry& job, WorkerEntry& worker);

// Deletes the logs whose digest the note lacks. A note goes back only with a change of scheduler, so it is
// enough to call this at each Hello, after its report.
void clear_unnamed_logs(State& state, WorkerEntry& worker, const Hello& hello);

// Refuses the worker if it is revoked, under any of its ids, and says whether it did.
bool turn_away(State& state, LinkId link, const Hello& hello);

// Each worker with one of these for its name or its id, or with former ids, of those that are registered,
// knock, or have had a part in an unfinished job.
std::set<WorkerIdentity> find_workers(const State& state, const std::set<std::string>& names_or_ids);

}  // namespace ringcheck::fleet

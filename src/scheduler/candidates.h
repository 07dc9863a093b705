// Which workers a job may be given. Most jobs may have any. One that has run out of room needs a group that
// offers more than those did, and one under which a worker keeps dying goes elsewhere if it can.
//
// A group offers more if it has more room, or if its smallest member is larger, since a group can go no
// further than that one. So the groups worth a try are the largest workers, all of them or as many as
// --workers allows, and then the same without the smallest size, and so on.
#pragma once

#include "scheduler/state.h"

namespace ringcheck::fleet {

// A worker with less memory than this is hardly larger, and not worth a try.
inline uint64_t next_size_bytes(uint64_t memory_bytes) { return memory_bytes + memory_bytes / 32; }

// Whether the worker is in service, or may return to it in time for this job.
bool is_awaited(const State& state, const JobEntry& job, const WorkerEntry& worker);

// How often the worker has lately died while it ran this job.
uint32_t deaths_under(const State& state, const JobEntry& job, const WorkerEntry& worker);

// The largest come first.
void sort_by_room(std::vector<const WorkerEntry*>& workers);

// Whether these workers have more room than any group that was too small for the job.
bool has_untried_room(const JobEntry& job, const std::vector<const WorkerEntry*>& workers);

// Sets the job's `passed_over`, `usable` and `stalled`.
void find_candidates(const State& state, JobEntry& job);

// Whether all the workers that it awaits could not offer it more than it has run out of.
bool is_too_large(const State& state, const JobEntry& job);

}  // namespace ringcheck::fleet

// Which of the rules for failed requests an end has. Thread-safe.
#pragma once

#include "language/program.h"

namespace ringcheck {

inline bool can_die(const Program& program, EndId end) {
  return program.nic_failures > 0 && !program.queue_pair_of(end).reliable;
}

// Whether its error empties a pool.
inline bool has_own_pool(const Program& program, EndId end) {
  const uint32_t pool = program.pool_of(end);
  return pool != kNone && program.pools[pool].is_private();
}

// Whether its requests can go on once its adapter has died, as after a `close`. None outlives a crash.
inline bool outlives_death(const Program& program, EndId end) {
  return can_die(program, end) && !program.old.death_stops_requests &&
         !(program.old.death_ends_service && program.queue_pair_of(end).has_pieces());
}

// Whether its responder can be left with accepted reads of a region that the end no longer waits for. One
// that has no key could only hold up `drained`, as strays do anyway.
bool leaves_orphans(const Program& program, EndId end);

// Whether the end can send an accepted read again, and so make an orphan of the copy.
bool resends_reads(const Program& program, EndId end);

// What the keys of a direction's orphans are. It also keeps *turns*: one for each region, for the orphans
// with its right key, and a last one for all with a wrong key. A turn is 0 if there is none such, or none
// ahead of a wrong one. Else it is 1 more than the atomics ahead of the oldest that have yet to run, and are
// not abandoned.
enum Orphans : uint8_t { kNoOrphans, kWrongOrphan, kRightOrphans };

}  // namespace ringcheck

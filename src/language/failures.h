// Which of the rules for failed requests an end has. Thread-safe.
#pragma once

#include "language/program.h"

namespace ringcheck {

inline bool can_die(const Program& program, EndId end) {
  return program.nic_failures > 0 && !program.queue_pair_of(end).reliable;
}

// Whether its requests can go on once its adapter has died, as after a `close`. None outlives a crash.
inline bool outlives_death(const Program& program, EndId end) {
  return can_die(program, end) && !program.old.death_stops_requests &&
         !(program.old.death_ends_service && program.queue_pair_of(end).has_pieces());
}

// Whether its responder keeps the accepted reads that the end no longer waits for. All that such an orphan
// can do is to put the responder in error, so it is kept only where that could show.
bool leaves_orphans(const Program& program, EndId end);

// Whether the end can send an accepted read again, and so make an orphan of the copy.
bool resends_reads(const Program& program, EndId end);

// What the keys of a direction's orphans are. While all are right, it also keeps the set of their regions.
enum Orphans : uint8_t { kNoOrphans, kWrongOrphan, kRightOrphans };

}  // namespace ringcheck

// Which of the rules for failed requests an end has. Thread-safe.
#pragma once

#include "language/program.h"

namespace ringcheck {

// Whether its requests can go on once its adapter has died, as after a `close`. None outlives a crash.
inline bool outlives_death(const Program& program, EndId end) {
  const QueuePair& pair = program.queue_pair_of(end);
  return program.nic_failures > 0 && !pair.reliable && !pair.has_pieces() &&
         !program.old.death_stops_requests;
}

}  // namespace ringcheck

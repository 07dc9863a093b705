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

// Whether its error puts each read of a region back in flight that is accepted but not wholly sampled, so
// that the responder can still deny it. Where sequence numbers count, no packet can be taken twice.
inline bool recalls_reads(const Program& program, EndId end) {
  const QueuePair& pair = program.queue_pair_of(end);
  return !program.regions.empty() && !pair.has_pieces() && !pair.strays[0].peer_resets &&
         !pair.strays[1].peer_resets && !program.old.errors_drop_reads;
}

}  // namespace ringcheck

// Changes the groups of admitted jobs. A move stops a search for a moment, so moves are few and large.
#pragma once

#include "scheduler/round.h"

namespace ringcheck::fleet {

// Gives each job, oldest first, the workers that it needs to fit.
void meet_needs(Round& round);

// Divides all workers among the jobs, grows the groups that are below their share, and takes workers back
// from those above it if others are short.
void share_out(Round& round);

// Lets draining and slow workers go, once the rest of their group can do without them.
void shed_workers(Round& round);

}  // namespace ringcheck::fleet

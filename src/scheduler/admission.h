// Decides which large jobs have a group: admits them in turn by user, and takes the youngest out again when
// an older one needs the room or another user gets no turn.
#pragma once

#include <vector>

#include "scheduler/round.h"
#include "scheduler/turns.h"

namespace ringcheck::fleet {

// `waiting` are the large jobs with no group or with an outgrown trial, oldest first. They are admitted while
// the peaks that they are likely to reach fit together, or while workers would otherwise be idle.
void admit(Round& round, const std::vector<JobEntry*>& waiting, LastServed& served);

// Requeues the youngest jobs while an older one stands still for want of workers.
void make_room(Round& round);

// If no turn has come for a while, and a user with no group waits, suspends a job of a user with several.
void give_way(Round& round, const std::vector<JobEntry*>& waiting);

}  // namespace ringcheck::fleet

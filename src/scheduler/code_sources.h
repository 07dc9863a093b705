// Says from which member a newcomer fetches its native code, so that a search is compiled once for each kind
// of processor. See worker/code_share.h.
#pragma once

#include "scheduler/state.h"

namespace ringcheck::fleet {

// Call it once for each Start, before its member counts as started. Gives nothing if it is to compile.
std::optional<Peer> take_code_source(JobEntry& job, const WorkerEntry& newcomer);

}  // namespace ringcheck::fleet

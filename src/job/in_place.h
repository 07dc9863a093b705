// A job within a job: a copy of it goes through the same plan, so that it raises bounds, follows strays and
// replays its find. It runs on the calling thread, so only an errand may call it. Thread-safe.
#pragma once

#include "report/verdict.h"

namespace ringcheck {

// It makes no try of its own. Throws InputError if a step passes a limit of the language.
JobVerdict decided_in_place(const Program& program, uint64_t max_states);

}  // namespace ringcheck

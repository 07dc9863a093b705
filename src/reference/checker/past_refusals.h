// The search that stands in for one whose `abort` is in doubt (refusals.h). It takes literal steps, and
// blames no late refusal, so each violation that it finds is real. Thread-safe.
//
// That alone would pass a retry that is always refused. So it is safe only if each late refusal comes when
// the protocol is already *bound to give up*: every fair run from there ends at an excused `abort`, whether
// this refusal and each later one completes, is forgiven, or stays unanswered for ever. No `abort` then needs
// one.
#pragma once

#include "reference/checker/checker.h"

namespace ringcheck {

// Its own limit is low enough for it to take only seconds. The cause of an incomplete is kMaybeExcused, and
// it has no reason.
ReferenceResult search_past_refusals(const Program& program, uint64_t max_states);

// Takes an `abort` that is in doubt out of `found`. If it has no other trace, that search takes its place.
void settle_doubtful_abort(const Program& program, uint64_t max_states, ReferenceResult& found);

}  // namespace ringcheck

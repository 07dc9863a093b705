// The merged steps, by name. docs/merging.md says what each stands for. Both engines use these names, so that
// a path found by one can be followed on the other.
#pragma once

#include <cstdint>

#include "base/step_id.h"

namespace ringcheck {

// The actor is a thread for the first two kinds, the first unreliable end of an adapter for the last, and
// else the requester's end. The choice is 0 unless a comment says otherwise.
enum class ActionKind : uint8_t {
  kThread =
      1,  // Choice: `any`'s value less its lowest; else 2 * arm, plus 1 to hasten what a test looks for.
  kCommitStore,
  kFetch,   // Choice: which of the next request's unread source words.
  kAccept,  // Of any packet but an atomic's.
  kAtomic,
  kPlace,        // Choice: the position in the placement queue.
  kSample,       // Choice: which of the send queue's unsampled words.
  kAcknowledge,  // Of a request whose acknowledgement does nothing else.
  kReturn,       // Of any other. Choice: which of the words not yet returned.
  kVanish,
  kTimeOut,  // No fault, as the peer is in error. Choice, here and in the next three: acknowledgements before
             // it.
  kTimeOutByLoss,
  kTimeOutByLinkFailure,
  kTimeOutOnFailedPath,
  kKillAdapter,
};

constexpr bool is_fault(ActionKind kind) { return kind >= ActionKind::kTimeOutByLoss; }

constexpr StepId step_id(ActionKind kind, uint32_t actor, uint32_t choice) {
  return static_cast<StepId>(kind) << 56U | static_cast<StepId>(actor) << 32U | choice;
}

}  // namespace ringcheck

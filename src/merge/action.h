// The merged steps, or actions. plan.cc says what each stands for. Both engines use these
// names, so that a path found by one can be followed on the other.
#pragma once

#include <cstdint>

#include "base/step_id.h"
#include "language/limits.h"
#include "language/tables/steps.h"

namespace ringcheck {

// A kind of step that is_action(). An action is its literal step and the eager steps that follow. Its actor
// is a thread, a host, the requester's end, or the first end of an adapter. Its choice is Step::which, except
// for these:
//
//   kThread       `any`'s value less its lowest; else the arm, plus kPerAge times the age of the value that a
//                 load gives, or the end that a `poll` picks.
//   kFetch        Which of the next request's unread source words.
//   kPlace        The position in the placement queue. Where words overtake, from 1 up it counts only words.
//   kSample       Which of the send queue's unsampled words.
//   kReturn       Which of the words not yet returned.
//   kOvertake     Which of the words that have yet to be accepted.
//   kLand         Which of the words that can land.
//   of a piece    Which of the pieces that can take the step.
//   kKillAdapter  Its actor is the adapter's first unreliable end, as is that of kStopAdapter.
//   kFallSilent   0, and its actor is the end.
using ActionKind = StepKind;

inline constexpr uint32_t kPerAge = limits::kArms;
static_assert(kPerAge * (limits::kStores + 2 * limits::kQueuePairs) <= limits::kAnyValues);
constexpr uint32_t arm_of(uint32_t choice) { return choice % kPerAge; }

constexpr StepId step_id(ActionKind kind, uint32_t actor, uint32_t choice) {
  return (static_cast<StepId>(kind) + 1) << 56U | static_cast<StepId>(actor) << 32U | choice;
}

}  // namespace ringcheck

// The merged steps, or actions. docs/design/merging.md says what each stands for. Both engines use these
// names, so that a path found by one can be followed on the other.
#pragma once

#include <cstdint>

#include "base/step_id.h"
#include "language/limits.h"
#include "language/tables/steps.h"

namespace ringcheck {

// The actor is a thread, the requester's end, or the first unreliable end of an adapter. The choice is 0
// unless a comment says otherwise.
enum class ActionKind : uint8_t {
  kThread,  // Choice: `any`'s value less its lowest; else the arm, plus kPerAge times the age of the value
            // that
            // a load gives, or the end that a `poll` picks.
  kCommitStore,  // Choice: the position in the store buffer.
  kFetch,        // Choice: which of the next request's unread source words.
  kAccept,       // Of any packet but an ordered atomic's.
  kAtomic,
  kPlace,   // Choice: the position in the placement queue. Where words overtake, from 1 up it counts only
            // words.
  kSample,  // Choice: which of the send queue's unsampled words.
  kAcknowledge,  // Of a request whose acknowledgement does nothing else.
  kReturn,       // Of any other. Choice: which of the words not yet returned.
  kVanish,
  kTimeOut,  // Choice, here and in the next three: as its literal step.
  kTimeOutByLoss,
  kTimeOutByLinkFailure,
  kTimeOutOnFailedPath,
  kKillAdapter,  // Choice: as its literal step.
  kExecute,      // Choice: which of the atomics that have yet to run.
  kAcceptStale,  // Choice: which stale packet.
  kLoseStale,
  kOvertake,  // Choice: which of the words that have yet to be accepted.
  kAnswer,
  kDeny,  // Choice: as its literal step.
  kGetDenial,
  kDrain,  // The actor is the adapter's first end. Choice: the position in its device queue.
  kNoReceive,
  kPieceAtRequester,  // Choice, here and in the next three: which of the pieces that can take the step.
  kPieceAtResponder,
  kRepeatWord,
  kCompleteAny,
  kResendWord,  // Choice: likewise.
  kLand,        // Choice: which of the words that can land.
  kRaise,
  kInvalidate,
  kAcceptDatagram,  // Choice, here and below: which datagram.
  kRepeatDatagram,
  kDrop,
  kDropByLoss,
  kDropByLinkFailure,
  kDropAtomics,
  kFallSilent,  // The actor is the end.
  kDiscard,
  kCatchUp,
  kExpire,
};

inline constexpr uint32_t kPerAge = 256;
static_assert(limits::kArms <= kPerAge);
constexpr uint32_t arm_of(uint32_t choice) { return choice % kPerAge; }

struct ActionRow {
  std::string_view name;
  // The literal step that it ends in, whose row gives its actor, what it enables and disables, and whether
  // it is a fault.
  StepKind step = StepKind::kThread;
  Access words;
};

// clang-format off
constexpr ActionRow action_row(ActionKind kind) {
  const auto like = [](StepKind step) {
    return ActionRow{name_of(step), step, kSteps[step].words};
  };
  switch (kind) {
    case ActionKind::kThread: return like(StepKind::kThread);
    case ActionKind::kCommitStore: return like(StepKind::kCommitStore);
    case ActionKind::kFetch: return like(StepKind::kFetch);
    case ActionKind::kAccept: return {"accept", StepKind::kAccept, kNoWords};
    case ActionKind::kAtomic: return {"atomic", StepKind::kAccept, {Access::kUpdated, 0}};
    case ActionKind::kPlace: return like(StepKind::kPlace);
    case ActionKind::kSample: return like(StepKind::kSample);
    case ActionKind::kAcknowledge: return {"acknowledge", StepKind::kAcknowledge, kNoWords};
    case ActionKind::kReturn: return {"return", StepKind::kAcknowledge, {0, Access::kResult}};
    case ActionKind::kVanish: return like(StepKind::kVanish);
    case ActionKind::kTimeOut: return like(StepKind::kTimeOut);
    case ActionKind::kTimeOutByLoss: return like(StepKind::kTimeOutByLoss);
    case ActionKind::kTimeOutByLinkFailure: return like(StepKind::kTimeOutByLinkFailure);
    case ActionKind::kTimeOutOnFailedPath: return like(StepKind::kTimeOutOnFailedPath);
    case ActionKind::kKillAdapter: return like(StepKind::kKillAdapter);
    case ActionKind::kExecute: return like(StepKind::kExecute);
    case ActionKind::kAcceptStale: return like(StepKind::kAcceptStale);
    case ActionKind::kLoseStale: return like(StepKind::kLoseStale);
    case ActionKind::kOvertake: return like(StepKind::kOvertake);
    case ActionKind::kNoReceive: return like(StepKind::kNoReceive);
    case ActionKind::kAnswer: return like(StepKind::kAnswer);
    case ActionKind::kDeny: return like(StepKind::kDeny);
    case ActionKind::kGetDenial: return like(StepKind::kGetDenial);
    case ActionKind::kDrain: return like(StepKind::kDrain);
    case ActionKind::kPieceAtRequester: return like(StepKind::kPieceAtRequester);
    case ActionKind::kPieceAtResponder: return like(StepKind::kPieceAtResponder);
    case ActionKind::kRepeatWord: return like(StepKind::kRepeatWord);
    case ActionKind::kCompleteAny: return like(StepKind::kCompleteAny);
    case ActionKind::kResendWord: return like(StepKind::kResendWord);
    case ActionKind::kLand: return like(StepKind::kLand);
    case ActionKind::kRaise: return like(StepKind::kRaise);
    case ActionKind::kInvalidate: return like(StepKind::kInvalidate);
    case ActionKind::kAcceptDatagram: return like(StepKind::kAcceptDatagram);
    case ActionKind::kRepeatDatagram: return like(StepKind::kRepeatDatagram);
    case ActionKind::kDrop: return like(StepKind::kDrop);
    case ActionKind::kDropByLoss: return like(StepKind::kDropByLoss);
    case ActionKind::kDropByLinkFailure: return like(StepKind::kDropByLinkFailure);
    case ActionKind::kDropAtomics: return like(StepKind::kDropAtomics);
    case ActionKind::kFallSilent: return like(StepKind::kFallSilent);
    case ActionKind::kDiscard: return like(StepKind::kDiscard);
    case ActionKind::kCatchUp: return like(StepKind::kCatchUp);
    case ActionKind::kExpire: return like(StepKind::kExpire);
  }
  return {};
}
// clang-format on

inline constexpr Table<ActionKind, action_row> kActions;

constexpr bool is_fault(ActionKind kind) { return is_fault(kActions[kind].step); }
constexpr bool is_of_thread(ActionKind kind) { return is_of_thread(kActions[kind].step); }
constexpr bool is_time_out(ActionKind kind) { return is_time_out(kActions[kind].step); }

constexpr StepId step_id(ActionKind kind, uint32_t actor, uint32_t choice) {
  return (static_cast<StepId>(kind) + 1) << 56U | static_cast<StepId>(actor) << 32U | choice;
}

}  // namespace ringcheck

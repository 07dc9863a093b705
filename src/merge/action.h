// The merged steps, or actions. docs/design/merging.md says what each stands for. Both engines use these
// names, so that a path found by one can be followed on the other.
#pragma once

#include <algorithm>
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
  Commutes commutes = Commutes::kNever;
};

// clang-format off
constexpr ActionRow action_row(ActionKind kind) {
  using enum Commutes;
  const auto like = [](StepKind step, Commutes commutes) {
    return ActionRow{name_of(step), step, kSteps[step].words, commutes};
  };
  switch (kind) {
    case ActionKind::kThread: return like(StepKind::kThread, kUnlessTheyClash);  // Or less, by its instruction.
    case ActionKind::kCommitStore: return like(StepKind::kCommitStore, kUnlessTheyClash);
    case ActionKind::kFetch: return like(StepKind::kFetch, kUnlessTheyClash);
    case ActionKind::kAccept: return {"accept", StepKind::kAccept, kNoWords, kUnlessTheyClash};
    case ActionKind::kAtomic: return {"atomic", StepKind::kAccept, {Access::kUpdated, 0}, kUnlessTheyClash};
    case ActionKind::kPlace: return like(StepKind::kPlace, kUnlessTheyClash);
    case ActionKind::kSample: return like(StepKind::kSample, kUnlessTheyClash);
    case ActionKind::kAcknowledge: return {"acknowledge", StepKind::kAcknowledge, kNoWords, kUnlessTheyClash};
    case ActionKind::kReturn: return {"return", StepKind::kAcknowledge, {0, Access::kResult}, kUnlessTheyClash};
    case ActionKind::kVanish: return like(StepKind::kVanish, kOffItsQueuePair);
    case ActionKind::kTimeOut: return like(StepKind::kTimeOut, kOffItsQueuePair);
    case ActionKind::kTimeOutByLoss: return like(StepKind::kTimeOutByLoss, kOffItsQueuePair);
    case ActionKind::kTimeOutByLinkFailure: return like(StepKind::kTimeOutByLinkFailure, kOffItsQueuePair);
    case ActionKind::kTimeOutOnFailedPath: return like(StepKind::kTimeOutOnFailedPath, kOffItsQueuePair);
    case ActionKind::kKillAdapter: return like(StepKind::kKillAdapter, kNever);
    case ActionKind::kExecute: return like(StepKind::kExecute, kOffItsQueuePair);
    case ActionKind::kAcceptStale: return like(StepKind::kAcceptStale, kNever);
    case ActionKind::kLoseStale: return like(StepKind::kLoseStale, kOffItsQueuePair);
    case ActionKind::kOvertake: return like(StepKind::kOvertake, kOffItsQueuePair);
    case ActionKind::kNoReceive: return like(StepKind::kNoReceive, kOffItsQueuePair);
    case ActionKind::kAnswer: return like(StepKind::kAnswer, kOffItsQueuePair);
    case ActionKind::kDeny: return like(StepKind::kDeny, kNever);
    case ActionKind::kGetDenial: return like(StepKind::kGetDenial, kOffItsQueuePair);
    case ActionKind::kDrain: return like(StepKind::kDrain, kUnlessTheyClash);
    case ActionKind::kPieceAtRequester: return like(StepKind::kPieceAtRequester, kNever);
    case ActionKind::kPieceAtResponder: return like(StepKind::kPieceAtResponder, kNever);
    case ActionKind::kRepeatWord: return like(StepKind::kRepeatWord, kNever);
    case ActionKind::kCompleteAny: return like(StepKind::kCompleteAny, kNever);
    case ActionKind::kResendWord: return like(StepKind::kResendWord, kNever);
    case ActionKind::kLand: return like(StepKind::kLand, kUnlessTheyClash);
    case ActionKind::kRaise: return like(StepKind::kRaise, kOffItsQueuePair);
    case ActionKind::kInvalidate: return like(StepKind::kInvalidate, kNever);
    case ActionKind::kAcceptDatagram: return like(StepKind::kAcceptDatagram, kNever);
    case ActionKind::kRepeatDatagram: return like(StepKind::kRepeatDatagram, kNever);
    case ActionKind::kDrop: return like(StepKind::kDrop, kNever);
    case ActionKind::kDropByLoss: return like(StepKind::kDropByLoss, kNever);
    case ActionKind::kDropByLinkFailure: return like(StepKind::kDropByLinkFailure, kNever);
    case ActionKind::kDropAtomics: return like(StepKind::kDropAtomics, kNever);
    case ActionKind::kFallSilent: return like(StepKind::kFallSilent, kNever);
    case ActionKind::kDiscard: return like(StepKind::kDiscard, kNever);
    case ActionKind::kCatchUp: return like(StepKind::kCatchUp, kNever);
    case ActionKind::kExpire: return like(StepKind::kExpire, kNever);
  }
  return {};
}
// clang-format on

inline constexpr Table<ActionKind, action_row> kActions;

static_assert(std::ranges::all_of(kActions, [](ActionKind kind) {
  StepRow row = kSteps[kActions[kind].step];
  row.words = kActions[kind].words;
  return kind == ActionKind::kThread || kActions[kind].commutes == Commutes::kNever ||
         is_declared_in_full(row);
}));

constexpr bool is_fault(ActionKind kind) { return is_fault(kActions[kind].step); }
constexpr bool is_of_thread(ActionKind kind) { return is_of_thread(kActions[kind].step); }
constexpr bool is_time_out(ActionKind kind) { return is_time_out(kActions[kind].step); }

constexpr StepId step_id(ActionKind kind, uint32_t actor, uint32_t choice) {
  return (static_cast<StepId>(kind) + 1) << 56U | static_cast<StepId>(actor) << 32U | choice;
}

}  // namespace ringcheck

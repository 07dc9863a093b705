// The steps of docs/fabric.md. Beside its row, each has a Rule in reference/fabric and a NativeRule in
// compiler/code. A thread's step has a row for each instruction, in instructions.h.
#pragma once

#include "language/tables/table.h"

namespace ringcheck {

enum class StepKind : uint8_t {
  kThread,       // A step instruction and the local ones after it.
  kCommitStore,  // A buffered store reaches memory, and the posts that waited for it go on.
  kFetch,
  kTransmit,
  kAccept,
  kAtomic,  // The action that accepts an ordered atomic, which the action kAccept does not.
  kPlace,
  kSample,
  kAcknowledge,  // Returns one word of the oldest request's result, if it has one; the last acknowledges.
  kReturn,       // The action that acknowledges a request with a live result or a reply.
  kVanish,       // All that an end in error has in flight.
  kTimeOut,      // The peer is in error, so this is no fault. Under `srd`, Step::which is the request.
  kTimeOutByLoss,
  kTimeOutByLinkFailure,
  kTimeOutOnFailedPath,  // No fault either: it is what a failed path does.
  kLosePacket,           // And retransmit. This and the next need FabricOptions::repaired_losses.
  kLoseAcknowledgement,
  kKillAdapter,  // From 1 up, Step::which counts the ways in which its completions can stop.
  kExecute,      // An atomic that was accepted under `atomics = any`.
  kAcceptStale,  // A packet that was in flight when its end was reset.
  kLoseStale,    // The newest such packet vanishes.
  kOvertake,     // Under `arrival = any`, accepts the word of any write packet in flight.
  kAnswer,       // The replies that a fence waits for have come, but their results are not yet in memory.
  kDeny,         // The responder meets a wrong key. Step::which is 1 if a stale packet has it.
  kGetDenial,    // The requester learns of that.
  kDrain,        // One word leaves an adapter's device queue.
  kNoReceive,    // Under `rnr = fail`, a notice finds no receive, and its requester goes into error.
  kPieceAtRequester,  // Under `srd`: a source word is fetched, or a result is returned.
  kPieceAtResponder,  // A word, a notice or a read arrives, or a word is sampled.
  kRepeatWord,
  kCompleteAny,     // Step::which is the last piece of the request.
  kResendWord,      // A word that has arrived is fetched again, with a new value.
  kLand,            // Returns one word of a result, and acknowledges nothing.
  kDelayNotice,     // A notice leaves the placement queue, but cannot be received yet.
  kRaise,           // The oldest such notice can be received.
  kInvalidate,      // The oldest accepted send that has yet to revoke its key does so.
  kAcceptDatagram,  // Under `ud`. If it finds no receive, it is dropped.
  kRepeatDatagram,  // A copy is accepted, and it stays in flight.
  kDrop,            // Its responder is in error or its path has failed, so this is no fault.
  kDropByLoss,
  kDropByLinkFailure,
  kDropAtomics,    // Those that had not run when their responder went into error or was reset.
  kFallSilent,     // Step::which counts the dead adapter's unreliable ends. It costs nothing more.
  kDiscard,        // A reset has left sequence numbers used, so a new packet is taken for a duplicate.
  kCatchUp,        // Those numbers have run out. Without this, endless discards would be a way out of a hang.
  kExpire,         // The end's strays are gone.
  kNoticeOutruns,  // Under `srd`, a notice misses the receives whose doorbell its responder has yet to see.
  kDatagramOutruns,     // Likewise under `ud`.
  kCompleteInError,     // The oldest request of an end in error gets its completion.
  kNoReceiveByFault,    // As kNoReceive, but a copy of all that was in flight stays there.
  kAcceptCopy,          // A responder that has reset takes a packet again.
  kOldAcknowledgement,  // One from before the requester's reset completes its oldest request.
  kCrash,
  kWriteBack,  // Step::which counts the host's persistent words. It costs nothing, but only a crash can show
               // it.
  kStopAdapter,  // One that has died loses what it has accepted, and accepts no more. It costs nothing more.
  kDenyOrphan,  // A responder denies a read that it had accepted, and that its requester no longer waits for.
  kResendRead,  // The copy of an accepted read becomes such an orphan. It costs what a time-out would.
};

struct StepRow {
  // What Step::actor numbers. kPeer is an end too, but the step happens at the other end.
  enum Actor : uint8_t { kAThread, kEnd, kPeer, kAdapter, kHost };
  // What it works on: one of the actor's requests, packets or items; with kNoRequest, only what its rule
  // says. Step::request is only for kAnyRequest.
  enum Subject : uint8_t {
    kNoRequest,
    kNextToSend,
    kOldestPacket,
    kItem,
    kAnyRequest,
    kOldestRequest,
    kUnexecuted,
    kStalePacket,
    kAnyPacket,
    kPiece,
    kDatagram,
  };

  // Most kinds are both a literal step and a merged one, or action: see merge/action.h.
  enum Grain : uint8_t { kBoth, kOnlyLiteral, kOnlyAction };

  std::string_view name;  // In trace files.
  Grain grain = kBoth;
  Actor actor = kEnd;
  Subject subject = kNoRequest;
  bool has_choices =
      false;  // Step::which is an arm, `any`'s value less its lowest, an age, a store, an item or a word.
  bool is_fault = false;
  Access words;
  Guards enables = kAllGuards;
  Guards disables = kAllGuards;
  // How a trace tells it, and how if it moves a word. What follows a bar depends on values.
  std::string_view told;
  std::string_view told_of_word;
};

// clang-format off
inline constexpr Guards kTimeOuts = of(StepKind::kTimeOut, StepKind::kTimeOutByLoss,
                                       StepKind::kTimeOutByLinkFailure, StepKind::kTimeOutOnFailedPath);
// What any step that puts an end in error enables and disables.
inline constexpr Guards kErrorEnables = of(Condition::kRevoked, Condition::kSettled, Condition::kInError, Condition::kCompletion, Condition::kIsDrained,
                                           StepKind::kVanish, StepKind::kTimeOut, StepKind::kAccept, StepKind::kExecute, StepKind::kAcknowledge);
inline constexpr Guards kErrorDisables = kTimeOuts | of(StepKind::kFetch, StepKind::kTransmit, StepKind::kAccept,
    StepKind::kSample, StepKind::kExecute, StepKind::kOvertake, StepKind::kAnswer, StepKind::kNoReceive,
    StepKind::kAcknowledge, StepKind::kVanish, StepKind::kLosePacket, StepKind::kLoseAcknowledgement);

constexpr StepRow time_out_row(std::string_view name, bool is_fault, Guards enables, std::string_view told) {
  return {.name = name, .subject = StepRow::kOldestRequest, .has_choices = true, .is_fault = is_fault, .words = kNoWords,
          .enables = kErrorEnables | enables, .disables = kErrorDisables, .told = told};
}

constexpr StepRow piece_row(StepKind kind) {
  using enum StepKind;
  using enum StepRow::Actor;
  using enum StepRow::Subject;
  switch (kind) {
    case kPieceAtRequester: return {.name = "piece_at_requester", .subject = kPiece, .has_choices = true, .words = {Access::kSource, Access::kResult}};
    case kPieceAtResponder: return {.name = "piece_at_responder", .actor = kPeer, .subject = kPiece, .has_choices = true, .words = {Access::kSampled, 0}};
    case kRepeatWord: return {.name = "repeat_word", .actor = kPeer, .subject = kPiece, .has_choices = true, .is_fault = true, .words = kNoWords,
        .told_of_word = "accepts {request} of {word} on {qp} again"};
    case kCompleteAny: return {.name = "complete_any", .subject = kPiece, .has_choices = true, .words = kNoWords,
        .told = "gets the acknowledgement of {request} on {qp}"};
    case kResendWord: return {.name = "resend_word", .subject = kPiece, .has_choices = true, .is_fault = true, .words = {Access::kSource, 0},
        .told_of_word = "reads the source {word} again| = {value} ({request} on {qp}), because no acknowledgement came"};
    case kNoticeOutruns: return {.name = "notice_outruns", .actor = kPeer, .subject = kPiece, .has_choices = true, .words = kNoWords,
        .told = "drops {request} on {qp}|, because the doorbell of its receive has yet to come"};
    default: return {};
  }
}

constexpr StepRow datagram_row(StepKind kind) {
  using enum StepKind;
  using enum StepRow::Actor;
  const auto row = [](std::string_view name, StepRow::Actor actor, bool is_fault, std::string_view told) {
    return StepRow{.name = name, .actor = actor, .subject = StepRow::kDatagram, .has_choices = true, .is_fault = is_fault,
                   .words = kNoWords, .told = told};
  };
  switch (kind) {
    case kAcceptDatagram: return row("accept_datagram", kPeer, false, "accepts {request} on {qp}");
    case kRepeatDatagram: return row("repeat_datagram", kPeer, true, "accepts a copy of {request} on {qp}|, which is still in flight");
    case kDatagramOutruns: return row("datagram_outruns", kPeer, false, "drops {request} on {qp}|, because the doorbell of its receive has yet to come");
    case kDrop: return row("drop", kEnd, false, "loses {request} on {qp}");
    case kDropByLoss: return row("drop_by_loss", kEnd, true, "loses {request} on {qp}");
    case kDropByLinkFailure: return row("drop_by_link_failure", kEnd, true, "loses {request} on {qp}|, because path {path} fails");
    default: return {};
  }
}

constexpr StepRow aftermath_row(StepKind kind) {
  using enum StepKind;
  using enum StepRow::Actor;
  using enum StepRow::Subject;
  switch (kind) {
    case kDropAtomics: return {.name = "drop_atomics", .actor = kPeer, .subject = kUnexecuted, .words = kNoWords,
        .told_of_word = "drops {request} of {word} on {qp}|, which it had accepted but not run"};
    case kFallSilent: return {.name = "fall_silent", .actor = kAdapter, .has_choices = true, .is_fault = true, .words = kNoWords,
        .told = "gives no more completions"};
    case kStopAdapter: return {.name = "stop_adapter", .actor = kAdapter, .is_fault = true, .words = kNoWords,
        .told = "stops|, and loses what it has accepted but not placed"};
    case kDenyOrphan: return {.name = "deny_orphan", .actor = kPeer, .words = kNoWords,
        .told = "denies a read on {qp} that it had accepted|, whose key is now wrong, and goes into error"};
    case kResendRead: return {.name = "resend_read", .has_choices = true, .is_fault = true, .words = kNoWords,
        .told = "sends its reads on {qp} again|, though their replies will come"};
    case kDiscard: return {.name = "discard", .actor = kPeer, .subject = kOldestPacket, .words = kNoWords,
        .told = "takes {request} on {qp} for a duplicate|, because a reset has left its sequence number used"};
    case kCatchUp: return {.name = "catch_up", .actor = kPeer, .subject = kOldestPacket, .words = kNoWords,
        .told = "finds {request} on {qp} in sequence|, and takes no more packets for duplicates"};
    case kExpire: return {.name = "expire", .words = kNoWords, .enables = of(Condition::kIsDrained), .disables = of(kVanish, kAccept, kAcknowledge),
        .told = "has nothing left under way of its requests on {qp}"};
    case kAcceptCopy: return {.name = "accept_copy", .actor = kPeer, .has_choices = true, .words = {Access::kUpdated, 0},
        .told = "accepts a retransmitted copy of {request} on {qp}",
        .told_of_word = "accepts a retransmitted copy of {request} of {word} on {qp}"};
    case kOldAcknowledgement: return {.name = "old_acknowledgement", .subject = kOldestRequest, .words = kNoWords,
        .told = "takes an old acknowledgement for that of {request} on {qp}|, which has not arrived"};
    case kCrash: return {.name = "crash", .actor = kHost, .is_fault = true, .told = "is lost in a crash"};
    case kWriteBack: return {.name = "write_back", .actor = kHost, .has_choices = true, .is_fault = true, .words = kNoWords,
        .enables = of(), .disables = of(), .told_of_word = "happens to make {word}| = {value} durable"};
    case kCompleteInError: return {.name = "complete_in_error", .subject = kOldestRequest, .words = kNoWords,
        .enables = of(Condition::kCompletion, Condition::kIsDrained), .disables = of(kFetch, kAnswer, kTransmit, kAcknowledge, kVanish),
        .told = "completes {request} on {qp}| with "};
    case kNoReceiveByFault: return {.name = "no_receive_by_fault", .subject = kOldestRequest, .has_choices = true, .is_fault = true, .words = kNoWords,
        .told = "gives up {request} on {qp}|, because it finds no receive, but has already sent it again"};
    default: return {};
  }
}

// NOLINTNEXTLINE(readability-function-size): it is a table.
constexpr StepRow step_row(StepKind kind) {
  using enum StepKind;
  using enum Condition;
  using enum StepRow::Actor;
  using enum StepRow::Subject;
  const Guards spend_loss = of(kTimeOut, kTimeOutByLoss, kLosePacket, kLoseAcknowledgement);
  switch (kind) {
    case kThread: return {.name = "thread", .actor = kAThread, .has_choices = true};
    case kCommitStore: return {.name = "commit_store", .actor = kAThread, .has_choices = true, .words = {0, Access::kOperand},
        .enables = kTimeOuts | of(kStoreRoom, kStoresCommitted, kPostsSent, kTurnToPost, kCompletion, kAccept, kAnswer, kFetch, kTransmit, kAcknowledge),
        .disables = of(kIsDrained, kNoReceive, kVanish), .told_of_word = "makes visible its store of {word}| = {value}"};
    case kFetch: return {.name = "fetch", .subject = kNextToSend, .has_choices = true,
        .words = {Access::kSource, 0}, .enables = of(kTransmit), .disables = of(),
        .told_of_word = "reads the source {word}| = {value} ({request} on {qp})"};
    case kTransmit: return {.name = "transmit", .grain = StepRow::kOnlyLiteral, .subject = kNextToSend, .words = kNoWords,
        .enables = of(kFetch, kAccept, kOvertake, kAnswer, kAcknowledge, kNoReceive, kLosePacket), .disables = of(), .told = "transmits {request} on {qp}"};
    case kAccept: return {.name = "accept", .actor = kPeer, .subject = kOldestPacket, .words = {Access::kUpdated, 0},
        .enables = of(kTimeOut, kNoReceive, kNotice, kIsDrained, kPlace, kAccept, kOvertake, kSample, kExecute, kAnswer, kAcknowledge, kLosePacket, kLoseAcknowledgement, kKillAdapter),
        .disables = of(kExecute, kOvertake, kAccept, kRevoked, kSample, kVanish, kLosePacket),
        .told = "accepts {request} on {qp}", .told_of_word = "accepts {request} of {word} on {qp}"};
    case kAtomic: return {.name = "atomic", .grain = StepRow::kOnlyAction, .actor = kPeer, .subject = kOldestPacket};
    case kPlace: return {.name = "place", .subject = kItem, .has_choices = true, .words = {0, Access::kTarget},
        .enables = of(kDrain, kNotice, kIsDrained, kSettled, kRevoked, kAccept, kOvertake, kSample, kExecute), .disables = of(kSample, kKillAdapter),
        .told = "raises a notice| of {value} ({request}on {qp})",
        .told_of_word = "places {word}| = {value} ({request}on {qp})"};
    case kSample: return {.name = "sample", .actor = kPeer, .subject = kAnyRequest, .has_choices = true,
        .words = {Access::kSampled, 0}, .enables = of(kAccept, kAnswer, kAcknowledge, kLoseAcknowledgement), .disables = of(kTimeOut),
        .told = "finds all before {request} on {qp} visible",
        .told_of_word = "samples {word}| = {value} ({request} on {qp})"};
    case kAcknowledge: return {.name = "acknowledge", .subject = kOldestRequest, .has_choices = true,
        .words = {0, Access::kResult}, .enables = kTimeOuts | of(kNoReceive, kDrain, kSample, kCompletion, kRoom, kFetch, kTransmit, kVanish, kLosePacket, kLoseAcknowledgement),
        .disables = kTimeOuts | of(kAnswer, kLoseAcknowledgement), .told = "gets the acknowledgement of {request} on {qp}",
        .told_of_word = "gets the result of {request} on {qp}: {word}| = {value}"};
    case kReturn: return {.name = "return", .grain = StepRow::kOnlyAction};
    case kVanish: return {.name = "vanish", .subject = kOldestPacket, .words = kNoWords,
        .enables = kTimeOuts | of(kIsDrained), .disables = of(kAccept, kOvertake, kFetch, kAnswer, kTransmit), .told = "loses all that is still in flight on {qp}"};
    case kTimeOut: return time_out_row("time_out", false, of(), "times out on {qp}|, because the other end is in error");
    case kTimeOutByLoss: return time_out_row("time_out_by_loss", true, of(), "times out on {qp}|, because a loss outlasts its retries");
    case kTimeOutByLinkFailure: return time_out_row("time_out_by_link_failure", true, of(kTimeOutOnFailedPath),
        "times out on {qp}|, because path {path} fails");
    case kTimeOutOnFailedPath: return time_out_row("time_out_on_failed_path", false, of(), "times out on {qp}|, because path {path} has failed");
    case kLosePacket: return {.name = "lose_packet", .grain = StepRow::kOnlyLiteral, .subject = kOldestPacket, .is_fault = true, .words = kNoWords,
        .enables = of(kFetch, kTransmit), .disables = spend_loss | of(kNoReceive, kFetch, kTransmit, kAccept, kOvertake, kAnswer),
        .told = "loses a packet on {qp}, and retransmits"};
    case kLoseAcknowledgement: return {.name = "lose_acknowledgement", .grain = StepRow::kOnlyLiteral, .subject = kOldestRequest, .is_fault = true,
        .words = kNoWords, .enables = of(kAccept, kSample), .disables = spend_loss | of(kAccept, kOvertake, kAnswer, kAcknowledge),
        .told = "loses the acknowledgement of {request} on {qp}, and retransmits"};
    case kKillAdapter: return {.name = "kill_adapter", .actor = kAdapter, .has_choices = true, .is_fault = true, .words = kNoWords,
        .enables = kErrorEnables | of(kKillAdapter, kTimeOutOnFailedPath),
        .disables = kErrorDisables | of(kPlace, kKillAdapter), .told = "dies"};
    case kExecute: return {.name = "execute", .actor = kPeer, .subject = kUnexecuted, .has_choices = true,
        .words = {Access::kUpdated, 0}, .enables = of(kIsDrained, kSettled, kAccept, kPlace, kRevoked, kAnswer, kAcknowledge, kLoseAcknowledgement),
        .disables = of(kAccept, kPlace, kSample, kExecute, kKillAdapter), .told_of_word = "runs {request} of {word} on {qp}"};
    case kAcceptStale: return {.name = "accept_stale", .actor = kPeer, .subject = kStalePacket, .has_choices = true,
        .words = {Access::kUpdated, 0}, .told = "accepts the stale {request} on {qp}",
        .told_of_word = "accepts the stale {request} of {word} on {qp}"};
    case kLoseStale: return {.name = "lose_stale", .subject = kStalePacket, .words = kNoWords,
        .enables = of(kIsDrained), .disables = of(kAccept, kVanish), .told = "loses a stale packet of {request} on {qp}"};
    case kOvertake: return {.name = "overtake", .actor = kPeer, .subject = kAnyPacket, .has_choices = true, .words = kNoWords,
        .enables = of(kNoReceive, kAccept, kPlace, kAcknowledge, kLosePacket, kLoseAcknowledgement, kKillAdapter), .disables = of(kRevoked, kAccept, kVanish, kLosePacket),
        .told_of_word = "accepts {request} of {word} on {qp}"};
    case kNoReceive: return {.name = "no_receive", .subject = kOldestRequest, .words = kNoWords,
        .enables = kErrorEnables, .disables = kErrorDisables, .told = "gives up {request} on {qp}|, because it finds no receive"};
    case kAnswer: return {.name = "answer", .subject = kOldestRequest, .words = kNoWords, .enables = of(kTransmit),
        .disables = kTimeOuts | of(kLosePacket, kLoseAcknowledgement),
        .told = "lifts a fence on {qp}|: the replies have come, but are not yet in memory"};
    case kDeny: return {.name = "deny", .actor = kPeer, .has_choices = true, .words = kNoWords,
        .told = "denies {request} on {qp}|, which has a wrong key, and goes into error"};
    case kGetDenial: return time_out_row("get_denial", false, of(), "gets ACCESS for {request} on {qp}");
    case kDrain: return {.name = "drain", .actor = kAdapter, .has_choices = true, .words = {0, Access::kTarget | Access::kResult},
        .enables = of(kSample), .disables = of(), .told_of_word = "makes {word}| = {value} visible in device memory"};
    case kPieceAtRequester: case kPieceAtResponder: case kRepeatWord: case kCompleteAny: case kResendWord:
    case kNoticeOutruns: return piece_row(kind);
    case kLand: return {.name = "land", .subject = kAnyRequest, .has_choices = true, .words = {0, Access::kResult},
        .enables = of(kAcknowledge, kDrain, kSample), .disables = of(kAcknowledge, kLoseAcknowledgement),
        .told_of_word = "gets the result of {request} on {qp}: {word}| = {value}, ahead of its completion"};
    case kDelayNotice: return {.name = "delay_notice", .grain = StepRow::kOnlyLiteral, .subject = kItem, .words = kNoWords,
        .enables = of(kPlace, kAccept, kOvertake, kSample, kExecute), .disables = of(kPlace),
        .told = "holds back a notice| of {value} ({request}on {qp})"};
    case kRaise: return {.name = "raise", .words = kNoWords,
        .enables = of(kNotice, kIsDrained, kSettled), .disables = of(kPlace, kKillAdapter), .told = "raises a notice| of {value} ({request}on {qp})"};
    case kInvalidate: return {.name = "invalidate", .words = kNoWords, .told = "revokes a key for {request} on {qp}"};
    case kAcceptDatagram: case kRepeatDatagram: case kDrop: case kDropByLoss: case kDropByLinkFailure:
    case kDatagramOutruns: return datagram_row(kind);
    case kDropAtomics: case kFallSilent: case kDiscard: case kCatchUp: case kExpire: case kCompleteInError: case kStopAdapter: case kDenyOrphan:
    case kResendRead: case kNoReceiveByFault: case kAcceptCopy: case kOldAcknowledgement: case kCrash: case kWriteBack: return aftermath_row(kind);
  }
  return {};
}
// clang-format on

inline constexpr Table<StepKind, step_row> kSteps;

constexpr std::string_view name_of(StepKind kind) { return kSteps[kind].name; }
constexpr bool is_fault(StepKind kind) { return kSteps[kind].is_fault; }
constexpr bool is_of_thread(StepKind kind) { return kSteps[kind].actor == StepRow::kAThread; }
constexpr bool is_of_adapter(StepKind kind) { return kSteps[kind].actor == StepRow::kAdapter; }
constexpr bool is_of_host(StepKind kind) { return kSteps[kind].actor == StepRow::kHost; }
constexpr bool is_of_end(StepKind kind) {
  return !is_of_thread(kind) && !is_of_adapter(kind) && !is_of_host(kind);
}
constexpr bool is_literal(StepKind kind) { return kSteps[kind].grain != StepRow::kOnlyAction; }
constexpr bool is_action(StepKind kind) { return kSteps[kind].grain != StepRow::kOnlyLiteral; }
// In what they enable and disable, the rows name some rare steps by the usual one that they resemble.
constexpr StepKind as_named_in_rows(StepKind kind) {
  using enum StepKind;
  // clang-format off
  switch (kind) {
    case kAcceptStale: case kAcceptCopy: case kDiscard: case kCatchUp: case kDeny: case kDenyOrphan: case kPieceAtResponder: case kNoticeOutruns: case kInvalidate: return kAccept;
    case kLoseStale: case kExpire: return kVanish;
    case kGetDenial: case kResendRead: return kTimeOut;
    case kPieceAtRequester: return kFetch;
    case kRepeatWord: case kResendWord: return kOvertake;
    case kCompleteAny: case kLand: case kCompleteInError: case kOldAcknowledgement: return kAcknowledge;
    case kNoReceiveByFault: return kNoReceive;
    case kDelayNotice: case kRaise: return kPlace;
    case kDropAtomics: return kExecute;
    case kFallSilent: case kStopAdapter: return kKillAdapter;
    default: return kSteps[kind].subject == StepRow::kDatagram ? kAccept : kind;
  }
  // clang-format on
}
constexpr bool is_of_datagram(StepKind kind) { return kSteps[kind].subject == StepRow::kDatagram; }
constexpr bool is_time_out(StepKind kind) { return (kTimeOuts & of(kind)) != 0; }

}  // namespace ringcheck

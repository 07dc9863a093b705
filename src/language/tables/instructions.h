// A thread's instructions. The comments name the fields of Instruction, in program.h.
#pragma once

#include <algorithm>

#include "language/tables/steps.h"

namespace ringcheck {

enum class Code : uint8_t {
  // Local: run as part of the step before, or of making the initial state. Any of their operands may fail.
  kAssign,     // Element `index` of `variable` = `value`, which fits. With `index` kNone, every element.
  kEvaluate,   // Evaluates `value` only for the range violation that it may be.
  kBranch,     // To `next` if `value` is not 0, else to `other`.
  kJump,       // To `next`.
  kAssert,     // An assertion violation, with `text`, if `value` is 0.
  kFail,       // A range violation, with `text`.
  kReach,      // Reaches the coverage point `number`.
  kProgress,   // `progress`, or `progress(text)`. Reaches Points::kProgress, and the point of goal `number`.
  kEnterLoop,  // Loop `number` begins.
  kRound,  // Counts a round of loop `number`: see rounds.h. Every step zeroes the count, so it is not state.
  kAwait,  // Marks the start of an await's condition. A thread rests here only if it can never pass.
  kRetry,  // A guard was false: to `next`, its kAwait or kChoose. A second kRetry in one step rests there.
  kDate,   // Element `index` of `date` = the latest of `after`, and of element `value` of an array among
           // those. If `number` is 1, it is the earliest.
  // On element `index` of `date`, which is that of an old answer. See merge/dates.h.
  kOutdated,  // variable = whether it is no later than the latest of `after`.
  kRenew,     // variable = whether a value has been born since. It becomes the present.
  kEnd,       // The thread has ended, and rests here.

  // Steps. Their operands never fail: a kEvaluate before the step has met any range violation.
  // A result goes to the scalar `variable`, which it fits, unless that is kNone.
  kLoad,   // variable = `word`.
  kStore,  // `word` = `value`, which fits.
  kPost,
  kPoll,  // variable = status, id_variable = id, and which_variable = the index of its end in `pick`.
  kRecv,
  kPostRecv,  // To the pool `number`.
  kHasCompletion,
  kHasNotice,
  kHasRoom,
  kFailed,
  kDrained,
  kQuiet,  // Whether the state is quiet. It is the first step of a guard, which fails if it is not.
  kClose,
  kBeginSettle,   // Notes what is in the end's placement queue.
  kFinishSettle,  // Waits until that has left it.
  kReset,
  kBeginRevoke,   // Changes the key of region `number`.
  kFinishRevoke,  // Waits for the words that had been accepted for it by then.
  kDeliver,       // Message `value`.
  kAbort,         // With a `text`, it gives up the goal of that name, which is `number`.
  kCut,           // The assumption `number` was false, so the run ends.
  kLeave,         // Does nothing. Only traces of fabric 6 have it: see passes/old_duties.cc.
  kFence,
  kAwaitStores,  // As kFence, but it orders no loads. No statement says this.
  kLoadFence,
  kStoreFence,
  kCpuFetchAdd,     // variable = `word`, and `word` += `value`.
  kCpuCompareSwap,  // variable = `word`, and if that is `last`, `word` = `value`.
  // On a lock under `arm`, which is held while its lowest bit is set. variable = `word`, or 1 while the store
  // buffer holds an unlock. If that is even, `word` |= `value`. See language/locks.h.
  kAcquire,
  kPersist,  // Makes `word` durable, as it stands in memory. It lies between two kFence.
  // On the timer `number`.
  kStartTimer,
  kStopTimer,
  kExpired,
  // On the completions of `pick`, or on its notices if `number` is 1.
  kArm,
  kHasEvent,
  kGetEvent,
  kAny,     // variable = any of `value`..`last`, which is not empty. which_variable = the run judges `stuck`.
  kChoose,  // To any one of `arms`, each the start of a guard.
};

struct InstructionRow {
  // What `pick` names. A kCall is on an end too, and is written NAME(q).
  enum On : uint8_t { kNoPick, kStream, kAnEnd, kCall };
  enum Gives : uint8_t { kNothing, kValue, kWord, kStatus, kPayload, kTruth, kChoice };

  std::string_view name;
  On on = kNoPick;
  Gives gives = kNothing;
  Guards waits_for = 0;  // It is enabled when all these conditions hold.
  Guards tests = 0;      // It gives whether this one holds.
  Access words;
  Guards enables = kAllGuards;
  Guards disables = kAllGuards;
  Commutes commutes = Commutes::kNever;
  std::string_view told;      // How a trace tells it, before the word or the queue pair that it names.
  bool orders_loads = false;  // Under `cpu = arm`, no later load gives a value from before it.

  constexpr Guards needs() const { return waits_for | tests; }
};

// clang-format off
constexpr InstructionRow cpu_atomic_row(std::string_view name, std::string_view told) {
  return {.name = name, .gives = InstructionRow::kWord, .waits_for = of(Condition::kStoresCommitted), .words = {Access::kOperand, Access::kOperand},
          .enables = of(), .disables = of(), .commutes = Commutes::kUnlessTheyClash, .told = told};
}

constexpr InstructionRow signal_row(Code code) {
  using enum Code;
  using enum Condition;
  using enum Commutes;
  using enum InstructionRow::On;
  using enum InstructionRow::Gives;
  const auto on_timer = [](std::string_view name, InstructionRow::Gives gives, std::string_view told) {
    return InstructionRow{.name = name, .gives = gives, .words = kNoWords, .enables = of(), .disables = of(),
                          .commutes = kOffItsQueuePair, .told = told};
  };
  // Each counts a queue's entries, so it can tell that one has yet to come.
  const auto on_events = [](std::string_view name, InstructionRow::Gives gives, Guards waits_for, std::string_view told) {
    return InstructionRow{.name = name, .on = kAnEnd, .gives = gives, .waits_for = waits_for, .tests = of(kCompletion, kNotice),
                          .words = kNoWords, .enables = of(), .disables = of(), .commutes = kOffItsQueuePair, .told = told};
  };
  switch (code) {
    case kStartTimer: return on_timer("start", kNothing, "starts the timer");
    case kStopTimer: return on_timer("stop", kNothing, "stops the timer");
    case kExpired: return on_timer("expired", kTruth, "tests");
    case kArm: return on_events("arm", kNothing, of(), "arms");
    case kHasEvent: return on_events("has_event", kTruth, of(), "looks for an event of");
    case kGetEvent: return on_events("get_event", kNothing, of(kStoresCommitted), "takes the event of");
    default: return {};
  }
}

constexpr InstructionRow instruction_row(Code code) {
  using enum Code;
  using enum Condition;
  using enum StepKind;
  using enum Commutes;
  using enum InstructionRow::On;
  using enum InstructionRow::Gives;
  // Touches only the thread's own position and variables.
  const auto own = [](std::string_view name, InstructionRow::Gives gives = kNothing, std::string_view told = "") {
    return InstructionRow{.name = name, .gives = gives, .words = kNoWords, .enables = of(), .disables = of(),
                          .commutes = kUnlessTheyClash, .told = told};
  };
  const auto test = [](std::string_view name, Condition condition, Commutes commutes) {
    return InstructionRow{.name = name, .on = kCall, .gives = kTruth, .tests = of(condition), .words = kNoWords,
                          .enables = of(), .disables = of(), .commutes = commutes, .told = "tests"};
  };
  switch (code) {
    case kAssign: return own("assign", kValue);
    case kEvaluate: return own("evaluate");
    case kBranch: return own("branch");
    case kJump: return own("jump");
    case kAssert: return own("assert");
    case kFail: return own("fail");
    case kReach: return own("reach");
    case kProgress: return own("progress");
    case kEnterLoop: return own("enter_loop");
    case kRound: return own("round");
    case kAwait: return own("await");
    case kRetry: return own("retry");
    case kDate: return own("date");
    case kOutdated: return own("outdated", kTruth);
    case kRenew: return own("renew", kTruth);
    case kEnd: return own("end");
    case kLoad: return {.name = "load", .gives = kWord, .words = {Access::kOperand, 0},
        .enables = of(), .disables = of(), .commutes = kEagerly, .told = "loads"};
    case kStore: return {.name = "store", .waits_for = of(kStoreRoom), .words = {0, Access::kOperand},
        .enables = of(kCommitStore), .disables = of(kStoreRoom, kStoresCommitted), .commutes = kEagerly, .told = "stores"};
    case kPost: return {.name = "post", .on = kAnEnd, .waits_for = of(kTurnToPost, kRoom), .words = kNoWords,
        .enables = kTimeOuts | of(kCompletion, kFetch, kTransmit, kAccept, kAnswer, kAcknowledge), .disables = of(kRoom, kIsDrained, kPostsSent, kTurnToPost, kVanish),
        .commutes = kEagerly, .told = "posts"};
    case kPoll: return {.name = "poll", .on = kCall, .gives = kStatus, .waits_for = of(kCompletion), .words = kNoWords,
        .enables = of(kRoom), .disables = of(kCompletion), .commutes = kEagerly, .told = "polls", .orders_loads = true};
    case kRecv: return {.name = "recv", .on = kCall, .gives = kPayload, .waits_for = of(kNotice), .words = kNoWords,
        .enables = of(kAccept), .disables = of(kNotice, kNoReceive), .commutes = kEagerly, .told = "receives on", .orders_loads = true};
    case kPostRecv: return {.name = "post_recv", .words = kNoWords,
        .enables = of(kAccept), .disables = of(kNoReceive), .commutes = kUnlessTheyClash, .told = "posts a receive to"};
    case kHasCompletion: return test("has_completion", kCompletion, kUnlessTheyClash);
    case kHasNotice: return test("has_notice", kNotice, kUnlessTheyClash);
    case kHasRoom: return test("has_room", kRoom, kUnlessTheyClash);
    case kFailed: return test("failed", kInError, kUnlessTheyClash);
    case kDrained: return test("drained", kIsDrained, kOffItsQueuePair);
    case kQuiet: return {.name = "quiet", .gives = kTruth, .words = kNoWords,
        .enables = of(), .disables = of(), .commutes = kOffItsQueuePair, .told = "tests quiet()"};
    case kClose: return {.name = "close", .on = kCall, .waits_for = of(kPostsSent), .words = kNoWords,
        .enables = kErrorEnables, .disables = kErrorDisables, .commutes = kOffItsQueuePair, .told = "closes"};
    case kBeginSettle: return {.name = "settle", .on = kCall, .waits_for = of(kPostsSent), .words = kNoWords,
        .enables = of(), .disables = of(kSettled), .commutes = kOffItsQueuePair, .told = "begins to settle"};
    case kFinishSettle: return {.name = "finish_settle", .on = kAnEnd, .waits_for = of(kSettled), .words = kNoWords,
        .enables = of(), .disables = of(), .commutes = kEagerly, .told = "has settled", .orders_loads = true};
    case kReset: return {.name = "reset", .on = kCall, .waits_for = of(kStoresCommitted), .words = kNoWords,
        .enables = kTimeOuts | of(kRoom, kIsDrained, kSettled, kRevoked, kAccept, kNoReceive, kOvertake, kPlace, kSample, kExecute, kVanish, kLosePacket, kLoseAcknowledgement),
        .disables = kErrorDisables | of(kRoom, kCompletion, kNotice, kInError, kIsDrained, kPlace, kVanish, kKillAdapter),
        .commutes = kOffItsQueuePair, .told = "resets"};
    case kBeginRevoke: return {.name = "revoke", .waits_for = of(kStoresCommitted), .words = kNoWords,
        .enables = of(kAccept, kOvertake, kSample), .disables = of(kRevoked, kAccept, kOvertake, kSample), .commutes = kOffItsQueuePair, .told = "revokes the key of"};
    case kFinishRevoke: return {.name = "finish_revoke", .waits_for = of(kRevoked), .words = kNoWords,
        .enables = of(), .disables = of(), .commutes = kOffItsQueuePair, .told = "has revoked", .orders_loads = true};
    case kDeliver: return {.name = "deliver", .on = kStream, .words = kNoWords, .enables = of(), .disables = of(), .commutes = kEagerly, .told = "delivers"};
    case kAbort: return own("abort", kNothing, "aborts");  // No state follows it.
    case kCut: return own("assume", kNothing, "has found an assumption false");  // Nor this.
    case kLeave: return own("leave", kNothing, "makes for its end");
    case kFence: return {.name = "mfence", .waits_for = of(kStoresCommitted), .words = kNoWords,
        .enables = of(), .disables = of(), .commutes = kEagerly, .told = "passes an mfence", .orders_loads = true};
    case kAwaitStores: return {.name = "await_stores", .waits_for = of(kStoresCommitted), .words = kNoWords,
        .enables = of(), .disables = of(), .commutes = kEagerly, .told = "has waited for its stores"};
    case kLoadFence: return {.name = "load_fence", .words = kNoWords,
        .enables = of(), .disables = of(), .commutes = kEagerly, .told = "passes a load_fence", .orders_loads = true};
    case kStoreFence: return {.name = "store_fence", .words = kNoWords,
        .enables = of(), .disables = of(), .commutes = kEagerly, .told = "passes a store_fence"};
    case kCpuFetchAdd: return cpu_atomic_row("cpu_fetch_add", "runs a cpu_fetch_add, which finds");
    case kCpuCompareSwap: return cpu_atomic_row("cpu_compare_swap", "runs a cpu_compare_swap, which finds");
    case kAcquire: return {.name = "acquire", .gives = kWord, .words = {Access::kOperand, Access::kOperand},
        .enables = of(), .disables = of(), .commutes = kUnlessTheyClash};
    case kPersist: return {.name = "persist", .words = {Access::kOperand, 0},
        .enables = of(), .disables = of(), .commutes = kUnlessTheyClash, .told = "persists"};
    case kStartTimer: case kStopTimer: case kExpired: case kArm: case kHasEvent: case kGetEvent: return signal_row(code);
    case kAny: return own("any", kChoice, "picks any value");
    case kChoose: return own("choose", kNothing, "tries a guard");
  }
  return {};
}
// clang-format on

inline constexpr Table<Code, instruction_row> kInstructions;

static_assert(std::ranges::all_of(kInstructions, [](Code code) {
  const InstructionRow& row = kInstructions[code];
  return row.commutes == Commutes::kNever || is_declared_in_full(row);
}));

constexpr bool is_step(Code code) { return code >= Code::kLoad; }
constexpr bool is_on_old_answer(Code code) { return code == Code::kOutdated || code == Code::kRenew; }
constexpr bool is_test(Code code) {
  return kInstructions[code].tests != 0 && kInstructions[code].on == InstructionRow::kCall;
}
constexpr bool is_on_end(Code code) { return kInstructions[code].on >= InstructionRow::kAnEnd; }
constexpr bool is_on_stream(Code code) { return kInstructions[code].on == InstructionRow::kStream; }
constexpr bool is_on_region(Code code) { return code == Code::kBeginRevoke || code == Code::kFinishRevoke; }
constexpr bool is_on_timer(Code code) { return code >= Code::kStartTimer && code <= Code::kExpired; }
constexpr bool is_on_events(Code code) { return code >= Code::kArm && code <= Code::kGetEvent; }
constexpr bool is_undeclared(Code code) { return kInstructions[code].commutes == Commutes::kNever; }
constexpr bool reads_word(Code code) { return (kInstructions[code].words.reads & Access::kOperand) != 0; }
constexpr bool writes_word(Code code) { return (kInstructions[code].words.writes & Access::kOperand) != 0; }
constexpr bool is_cpu_atomic(Code code) {
  return !is_undeclared(code) && reads_word(code) && writes_word(code) && code != Code::kAcquire;
}
constexpr bool is_fence(Code code) { return code >= Code::kFence && code <= Code::kStoreFence; }
constexpr bool needs(Code code, Guards any_of) { return (kInstructions[code].needs() & any_of) != 0; }
constexpr bool enables(Code code, Guards any_of) { return (kInstructions[code].enables & any_of) != 0; }
constexpr bool disables(Code code, Guards any_of) { return (kInstructions[code].disables & any_of) != 0; }
constexpr bool fails_end(Code code) { return is_on_end(code) && enables(code, of(Condition::kInError)); }

}  // namespace ringcheck

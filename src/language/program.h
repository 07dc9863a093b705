// A checked variant, lowered to steps. This is all that the two engines share.
//
// Parameters are substituted, arrays of threads, queue pairs and streams are expanded, and routines are
// inlined. A Program is immutable once built, so any number of threads may read it.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "language/fabric_version.h"
#include "language/tables/instructions.h"
#include "language/tables/verbs.h"

namespace ringcheck {

inline constexpr uint32_t kNone = UINT32_MAX;

// All that a program is made from. It travels in jobs and traces, so nothing else is read from disk.
struct Variant {
  struct File {
    std::string name;
    std::string text;
    bool operator==(const File&) const = default;
  };
  std::vector<File> files;                     // The main file, then what it imports.
  std::map<std::string, std::string> defines;  // -D NAME=VALUE.
  uint32_t fabric = kFabricVersion;            // Only a trace file stores this.
  std::vector<std::string> raised;             // Likewise: the defines that a job added, to raise bounds.
  bool aborts_are_sure = false;                // See read_trace(). Nothing stores this.
  bool operator==(const Variant&) const = default;
};

struct Location {
  uint32_t file = 0;  // Index in Variant::files.
  uint32_t line = 0;
  uint32_t column = 0;

  auto operator<=>(const Location&) const = default;
};

struct Type {
  int64_t low = 0;
  int64_t high = 0;
  bool wraps = false;    // `mod`: low is 0.
  uint32_t mod = kNone;  // If it wraps, its declaration's index in Points::mods.
  // Where the length is `any`, the class of a sequence or a difference. language/sequences.h has the rules.
  uint32_t sequence = kNone;
  int32_t excess = 0;         // A sequence's declared type ends at the length plus this.
  uint32_t notation = kNone;  // Of an enum or a record: its index in Program::notations.
};

// How traces write the values of an enum or a record.
struct Notation {
  std::string name;
  std::vector<std::string> members;                  // Of an enum.
  std::vector<std::pair<std::string, Type>> fields;  // Of a record, from its least significant digit.
};

// Expressions are pure: they read variables, and only in properties, words. They take no step.
using ExprId = uint32_t;  // Index in Program::exprs, or kNone.

// clang-format off
enum class Op : uint8_t {
  kConst,  // `value`.
  kVar,    // Element `a` of the thread's variable `value`. `a` is kNone for a scalar, and else always in bounds.
  kWord,   // Element `a` of Program::arrays[value], likewise, as it stands in memory.
  kIndex,  // `a`, or a range violation if it is outside 0..value-1.
  kFit,    // `a`, or a range violation if it is outside this expression's own `range`.
  kWrap,   // `a` modulo `value`. Reaches Points::wrapped(mod) if that changes it.
  kNeg, kNot, kBitNot,
  kAdd, kSub, kMul, kDiv, kMod, kShl, kShr, kBitAnd, kBitOr, kBitXor, kMin, kMax,
  kEq, kNe, kLt, kLe, kGt, kGe,
  kAnd, kOr,  // Short circuit; the result is 0 or 1.
  kCond,      // a ? b : c.
  kLength,    // The length of the class `range.sequence`.
  kNear,      // The difference `a` as a plain number. The search gives up where that is not a small one.
  // Where the length is `any`, a record that has a count is no number. `value` is its index in Program::notations.
  kPack,      // The one whose count has the digit `a`, and whose other fields make the *tag* `b`.
  kCountOf, kTagOf,  // Those two, of `a`.
};
// clang-format on

struct Expr {
  Op op = Op::kConst;
  int64_t value = 0;
  ExprId a = kNone;
  ExprId b = kNone;
  ExprId c = kNone;
  Type range;             // Holds every value that it can give.
  bool may_fail = false;  // It or an operand can be a range violation.
  Location where;
  std::string subject;         // What a kIndex or kFit guards, for messages: "'slot'".
  uint32_t mod = kNone;        // What a kWrap stores to, as in Type.
  uint32_t remainder = kNone;  // Of a kMod or kBitAnd that the text has: its index in Points::remainders.
};

inline constexpr std::string_view kHostsLock = "(lock)";

// A `mem` declaration. A single word is an array of one.
struct Array {
  std::string name;
  uint32_t host = 0;
  uint32_t first = 0;  // Address of its first word. Addresses run through all hosts, up to Program::words.
  uint32_t size = 1;
  std::vector<uint32_t> shape;  // The dimensions as declared; empty for a single word.
  Type type;
  int64_t initial = 0;
  uint32_t region = kNone;
  bool device = false;   // What adapters write here goes through their device queues.
  bool is_lock = false;  // It is what `atomic` blocks take: a `lock`, or else it has the name kHostsLock.
  // Nobody declared it, if this names a pool: a store to it adds a receive there as it reaches memory.
  uint32_t doorbell_of = kNone;
  bool persistent = false;     // What has been written back survives a crash. False if its host cannot crash.
  bool is_crash_mark = false;  // Nobody declared it. It is 1 once its host has crashed.
};

// The values of settings are in the order of their rows' choices, in tables/settings.h.
enum class Cpu : uint8_t { kTso, kSc, kArm };
enum class Placement : uint8_t { kMessage, kWord, kAny };

enum class Transport : uint8_t { kRc, kSrd, kUc, kUd };  // kUc is refused.

// Queue pair q has the ends 2q, on hosts[0], and 2q + 1, on hosts[1].
using EndId = uint32_t;
constexpr EndId peer_of(EndId end) { return end ^ 1U; }

// Whether an end's requests can leave strays: copies of themselves, and responses. See passes/strays.cc.
struct Strays {
  bool are_kept = false;        // They can meet a reset, or a thread can act on a false `drained`.
  bool can_meet_reset = false;  // Either end has a `reset` that keeps its number.
  bool peer_resets = false;     // The peer has.
  bool are_followed = false;    // This search has their steps. Else it only notes where they meet a reset.
  uint32_t copies = 0;          // How many it keeps. None, if the peer never resets.
  bool are_exact = false;       // Each copy is of a packet that was taken, and does the same.
  bool are_plain = false;       // Every response is an acknowledgement, and no request needs more.
  bool notify = false;          // A request can need a receive.
  bool are_long = false;        // A write can have several words.
};

struct QueuePair {
  std::string name;  // With its index: "link[0]".
  uint32_t hosts[2] = {0, 0};
  uint32_t path = 0;  // Index in Program::paths.
  // Its settings.
  int64_t path_number = 0;
  bool reliable = false;
  uint32_t depth = 0;
  bool states_depth = false;    // It is not left to the default.
  uint32_t added_posts = 0;     // How much of `depth` is for the send queue alone. Only -D sets it.
  uint32_t notices = 0;         // See Program::notice_places().
  uint32_t own_receives = 0;    // Likewise. Only -D sets it.
  uint32_t stale_requests = 0;  // See most_stale().
  uint32_t copies = 0;          // See Strays. Only -D sets it.
  bool states_notices = false;
  bool states_stale = false;
  bool late_receives = false;  // Its receives go through store buffers. Only -D sets it.
  bool overflows = false;      // when_full = overflow.
  bool frees_on_ack = false;
  uint32_t unplaced = 0;
  bool states_unplaced = false;  // It is not left to the default.
  Placement placement = Placement::kMessage;
  bool early_notice = false;
  bool ordered_atomics = false;
  bool any_arrival = false;
  bool ordered_landing = false;
  bool signaled = false;
  bool reuses = false;       // reuse = same.
  uint64_t completions = 0;  // A bit for each of Program::completion_queues that it names.
  uint64_t receives = 0;     // Likewise for Program::pools.
  bool rnr_fails = false;

  Transport transport = Transport::kRc;

  bool is_srd() const { return transport == Transport::kSrd; }
  bool is_ud() const { return transport == Transport::kUd; }
  // What is under way is a list of pieces, which keep no order. Under `ud`, each is a datagram.
  bool has_pieces() const { return is_srd() || is_ud(); }
  // Whether an unsignaled request keeps its place in the send queue until a later completion is polled.
  // Under `ownership`, for each end: a thread can store to words that its requests lend to the adapter.
  bool lends[2] = {false, false};
  Strays strays[2];
  // For each end that posts persistent flushes: the bit that stands for it among the writers of a word.
  int64_t flush_bits[2] = {0, 0};
  // Only these bits count of the number by which a `reset` names its connection.
  static constexpr int64_t kConnectionMask = (1 << 24) - 1;

  bool holds_places() const { return overflows || !frees_on_ack; }
  // Whether an accepted notice can fall behind later requests. A piece has no place in any order.
  bool delays_notices() const { return !ordered_landing && !early_notice && !has_pieces(); }
  bool words_pass_notices() const {
    return any_arrival || (delays_notices() && placement == Placement::kAny);
  }
  bool is_loopback() const { return hosts[0] == hosts[1]; }
  // A reset adds to older stale requests only up to this many, with each `imm` as one more.
  uint32_t most_stale() const { return states_stale ? stale_requests : std::max(2 * depth, stale_requests); }
  // Of the atomics that are accepted but have not run. Those of two connections always fit.
  uint32_t most_unexecuted() const { return std::max(2 * depth, stale_requests); }
};

// A `completions` declaration, which holds its ends' completions; or a pool of `receives`.
struct SharedQueue {
  std::string name;
  uint32_t host = 0;
  uint32_t size = 0;
  std::vector<EndId> ends;        // Ascending.
  uint32_t posted = 0;            // How many receives a pool starts with.
  bool waits_for_stores = false;  // Some `post_recv` to the pool does, so a `safe` needs late receives.

  // An end in error, or one that is reset, flushes the receives that are only its own.
  bool is_private() const { return ends.size() == 1; }
};

// The receives of a pool, or of an end that has none, whose doorbell a notice can outrun. See doorbells.h.
struct Doorbell {
  std::vector<EndId> ends;
  uint32_t receives = 0;  // At most.
  // Its adapter can see it while a thread that rings it has the next ring in its store buffer.
  bool is_seen_out_of_turn = false;
};

struct DeclaredTimer {
  std::string name;
  uint32_t host = 0;
  std::vector<uint32_t> outlasts;  // Also by way of others. They all come before it.
  std::vector<uint32_t> holders;   // The threads that start or stop it, if another timer outlasts it.
};

// The completions or the notices of some ends, which a thread arms. See signals.h.
struct ArmedQueue {
  std::vector<EndId> ends;  // Several only for a shared completion queue.
  bool of_notices = false;
  uint32_t event = 0;      // The signal that keeps an event once its entry may be gone.
  bool is_shared = false;  // Several threads may use its events, so an `arm` can wait in a store buffer.

  // The signal that says how many entries at the end mean an event. It is 0 unless the queue is armed.
  uint32_t due_at(EndId end) const { return event + 1 + (std::ranges::find(ends, end) - ends.begin()); }
  bool loses_entries_by(Code code, EndId end) const {
    return (code == Code::kReset || code == (of_notices ? Code::kRecv : Code::kPoll)) &&
           std::ranges::count(ends, end) != 0;
  }
};

// Arrays that share a key. As in a real key, only the lowest 8 bits can change.
struct Region {
  static constexpr int64_t kKeys = 256;
  std::string name;
  uint32_t host = 0;
  bool revocable = false;  // Some statement revokes it.
};

struct Stream {
  std::string name;
  uint32_t messages = 0;
  bool ordered = true;
  uint32_t sequence = kNone;  // As in Type. If it is set, they say how many messages there are.
  int32_t excess = 0;
  uint32_t exemption = kNone;  // An index in Program::exemptions.
};

// A class of cells that count towards a length of `any`.
struct Sequence {
  int64_t period = 1;        // Each modulus that is taken of its values divides this.
  int64_t reach = 0;         // The largest plain number, in magnitude, by which two of them are told apart.
  int64_t least_length = 0;  // The program is right for every length from this one on.
};

struct Variable {
  std::string name;  // Empty for a temporary, which holds a step's result or an operand saved across one.
  Type type;         // It starts at type.low, and only ever holds values of this type.
  uint32_t size = 1;
  // What its `var` gives it, or for a result, each `return`. See passes/constants.cc.
  enum class Given : uint8_t { kByNoVar, kNothing, kSpeltOut, kComputed } given = Given::kByNoVar;
};

// One of `ids`: ends, or streams. `index` is kNone when there is only one.
struct Pick {
  std::vector<uint32_t> ids;
  ExprId index = kNone;
  // If this is set, `ids` are the ends of that completion queue, and a `poll` picks any that has a
  // completion.
  uint32_t completion_queue = kNone;
};

// A word, or the start of a span. `index` is kNone for a single word.
struct WordRef {
  uint32_t array = kNone;
  ExprId index = kNone;
};

inline constexpr int64_t kFlushedStatus = 2;  // FLUSHED.
inline constexpr int64_t kRefusedStatus = 3;  // RNR_EXC.

struct Post {
  Verb verb = Verb::kWrite;
  WordRef remote;
  WordRef local;
  uint32_t words = 1;
  std::vector<ExprId> values;  // Inline data, not yet fitted to the target; or an atomic's operands.
  ExprId notice = kNone;       // The value of a `send`, or a write's `imm`.
  ExprId signaled = kNone;     // These three are always set; the first two give 0 or 1.
  ExprId fence = kNone;
  ExprId id = kNone;
  ExprId key = kNone;       // Below Region::kKeys. Set if `remote` lies in a region.
  uint32_t region = kNone;  // That one; or the one that a `send` revokes.
  bool strict = false;
  uint32_t notation = kNone;  // Of `notice`, as in Type.
  // A flush that has a range or is persistent covers so many words from `remote`, or else from address 0.
  // Any other has 0, and waits as a read does.
  uint32_t covers = 0;
  bool persists = false;
};

using Pc = uint32_t;  // Index in Thread::code.

struct Instruction {
  Code code = Code::kJump;
  Location where;
  Pc next = kNone;
  Pc other = kNone;
  std::vector<Pc> arms;
  bool in_guard = false;  // Part of an await's condition or a `when` guard, kRetry included.
  // A kCut, kAbort or kLeave that a run may put off for ever, so that it is no way out of a hang by
  // itself. See merge/hang_graph.h.
  bool is_avoidable = false;
  std::vector<uint32_t> own_goals;  // If it has any, a run puts it off only by serving one again and again.
  bool is_fair = false;             // A kProgress whose goal must recur, or a kAbort that no fair run shuns.
  bool lingers = false;       // A kAny whose value 1 keeps a load waiting, which no fair run does for ever.
  bool is_late = false;       // A later store of its thread has passed it. See passes/late_loads.cc.
  bool follows_pick = false;  // It is in a copy of the code behind an `any`. See passes/picks.cc.
  bool shows_at_once =
      false;                 // Other threads see this call ahead of earlier stores. See passes/verb_order.cc.
  uint32_t left_timers = 0;  // A bit for each that its thread has left here. See passes/left_timers.cc.
  uint32_t variable = kNone;
  uint32_t id_variable = kNone;
  uint32_t which_variable = kNone;
  uint32_t number = 0;
  uint32_t date = kNone;        // Under `arm`: the one of Thread::dates that it sets,
  std::vector<uint32_t> after;  // and those that it depends on. See passes/dates.cc.
  ExprId index = kNone;
  ExprId value = kNone;
  ExprId last = kNone;
  WordRef word;
  Pick pick;
  Post post;
  std::string text;
};

inline bool polls_shared_queue(const Instruction& at) {
  return at.code == Code::kPoll && at.pick.completion_queue != kNone;
}

// A thread's posts, polls or `recv`s on one end, which others see only behind its earlier stores.
struct BufferedCall {
  Code code = Code::kPoll;
  EndId end = 0;
  bool is_shared = false;  // That goes for other threads, and not just for the adapter.
  // For those alone. It follows the adapter's.
  bool passes_stores = false;
};

inline bool counts_for(const BufferedCall& call, const Instruction& at, EndId end) {
  return call.code == at.code && call.end == end && !(call.passes_stores && at.shows_at_once);
}

// A post that is still buffered joins the next connection.
inline bool is_undone_by_reset(const BufferedCall& call, EndId end) {
  return call.end == end && call.code != Code::kPost;
}

// The kinds of fault, each with its own budget.
enum Budget : uint8_t { kLosses, kLinkFailures, kNicFailures, kCrashes, kBudgets };
using FaultCounts = std::array<uint32_t, kBudgets>;

// Under OldRules::infers_intent, the tally of the runs that judge `stuck`.
inline constexpr uint32_t kOldHangTally = 1;

// A `may_abort` that the budgets can meet. Only results read it.
struct Permit {
  std::vector<uint32_t> threads;   // None, if it is for all.
  std::vector<FaultCounts> after;  // The least counts of which it holds.
};

struct Thread {
  std::string name;  // With its index: "producer[1]".
  uint32_t host = 0;
  bool is_service = false;
  bool recovers = false;  // It counts as ended until its host crashes, and each crash starts it anew.
  bool is_clock = false;  // No text declares it. See passes/clock.cc.
  std::vector<Variable> variables;
  std::vector<uint32_t> dates;    // The size of each.
  uint32_t answer_dates = 0;      // So many of the first are those of old answers.
  std::vector<Instruction> code;  // Starts at 0.
  uint32_t loops = 0;             // How many loops count their rounds: those with a round that takes no step.
  bool stores_privately = false;  // Nothing can tell how large its store buffer is.
  bool buffers_signals = false;   // It starts or stops a timer, or arms a queue that is shared.
  int64_t revoke_bit = 0;         // It marks the words that the thread's `revoke` waits for.
  uint32_t exemption = kNone;     // Of a process: an index in Program::exemptions.
  std::vector<uint32_t> may_abort;  // The tallies at which its `abort` is no violation.
  std::vector<BufferedCall> buffered_calls;
  std::vector<BufferedCall> prompt_receives;  // Those that QueuePair::late_receives would add.

  // An index in those, or kNone.
  uint32_t buffered_call(Code call, EndId end) const {
    const auto found = std::ranges::find_if(
        buffered_calls, [&](const BufferedCall& each) { return each.code == call && each.end == end; });
    return found == buffered_calls.end() ? kNone : found - buffered_calls.begin();
  }
};

// What needs a search for a way out of its own. See passes/duties.cc. Most are some `progress` statements:
// those of one thread that name no goal, or all that name this one.
struct ProgressGoal {
  std::string name;               // Empty for a thread's own.
  std::vector<uint32_t> threads;  // Those that can serve it.
  uint32_t point = 0;             // Reached by each step that serves it.
  bool is_fair = false;           // It must also recur in every fair run.
  Location where;                 // Of its first statement, if it is fair.
  uint32_t exemption = kNone;     // An index in Program::exemptions.
  bool is_watched = false;        // That reads a word.
  // Only a watched one can instead be the next message of this stream, or the end of its one thread.
  uint32_t stream = kNone;
  bool is_end = false;
};

// A duty that an `exempt` lifts. Only results read it.
struct Exempted {
  std::string duty;  // "goal lane[1]".
  Location where;    // Its line is 0 if constants lift the duty for good.
};

// An `invariant`, a `final`, a `cover "name": E;`, or the condition of an `exempt`.
struct Property {
  ExprId holds = kNone;
  Location where;
  uint32_t point = kNone;  // For a cover: the point that a state reaches if `holds` is not 0 there.
};

// Coverage: what a search reached. Each engine keeps a flag for each point.
struct Points {
  // Points 0 to kFixed - 1 mean the same in every program.
  enum : uint32_t {
    kDone,
    kProgress,
    kCountRaised,      // In the search for a way from a form, a count was raised for good.
    kHangMayShowLate,  // A state may have no way out, but is not quiet, or can load an old value.
    // This and the next four: that state has had fewer than 1, 2, 4, 8 or 16 deliveries in eager steps.
    kHangMayShowMuchLater,
    kAborted = kHangMayShowMuchLater + 5,
    kLoss,
    kLinkFailure,
    kNicFailure,
    kNeededNumbers,      // A step was tried that only some sequence numbers allow.
    kDrainedTrue,        // A `drained` test gave true.
    kTooNarrow,          // A queue has outgrown its width, so the search is void. See layout/storage.h.
    kOverBudget,         // The histories of a state took too many events, so it took small steps.
    kPrivateStoresFull,  // As the next, for a thread that stores privately.
    kStoresFull,  // The bound `stores` made a store wait, a thread forget an old value, or a device queue
                  // drain.
    kFixed,
  };
  static uint32_t full_stores_of(const Thread& thread) {
    return thread.stores_privately ? kPrivateStoresFull : kStoresFull;
  }
  // A queue's bound made a step wait or a test fail: `unplaced` for the placement queue, else `depth`.
  // The notices of an end with a pool count apart, since their bound is no real number of receives.
  // The last three are no bounds. kEmptyPool: a notice was refused or dropped because its pool had no
  // receive. kStray: a stray could have been taken for part of the next connection, which the model leaves
  // out. kCopies: likewise, but a search with more `copies` follows it.
  enum Queue : uint32_t {
    kSendQueue,
    kPlacementQueue,
    kNoticeQueue,
    kPooledNotices,
    kStaleRequests,
    kEmptyPool,
    kStray,
    kCopies,
    kQueues
  };

  struct Statement {
    uint32_t point = 0;
    Location where;
  };
  struct Goal {
    uint32_t point = 0;
    std::string name;
  };
  // The declaration of a word, variable, parameter or result with a `mod` type, whichever thread uses it.
  struct Mod {
    std::string name;
    Location where;
    bool is_sink = false;              // It is `mod 1`, and holds nothing.
    bool is_computed = false;          // It gets more than constants and copies of `mod` values.
    std::vector<uint32_t> lowered_at;  // The points of the statements that may wrap it by hand.
  };

  // A `%` of the text, or an `&` with a mask of low bits, whichever thread takes it.
  struct Remainder {
    Location where;
    Op op = Op::kMod;
    uint32_t statement = kNone;  // Its statement's point. kNone if constants keep every thread from it.
  };

  // An `assume`, once for each thread and call that has it.
  struct Assumption {
    Location where;
  };

  uint32_t full(uint32_t queue_pair, Queue queue) const { return kFixed + queue_pair * kQueues + queue; }
  // A value wrapped on being stored there.
  uint32_t wrapped(uint32_t mod) const { return first_wrapped + mod; }
  uint32_t assumed(uint32_t assumption, bool holds) const {
    return first_assumed + 2 * assumption + (holds ? 0 : 1);
  }

  uint32_t first_wrapped = 0;
  uint32_t first_assumed = 0;
  std::vector<Assumption> assumptions;
  std::vector<Mod> mods;
  std::vector<Remainder> remainders;
  std::vector<Statement> statements;  // One for each statement of the source, whichever thread reaches it.
  std::vector<Goal> goals;            // The user's covers.
  // Under `arm`, by line: hardware can run a load or a test out of order in more ways than were tried.
  std::vector<Statement> held_loads;
  // The first of them that a search has reached, or null. `reached` is by point.
  const Statement* first_held_load(const auto& reached) const {
    const auto held = std::ranges::find_if(
        held_loads, [&](const Statement& load) -> bool { return reached.at(load.point); });
    return held == held_loads.end() ? nullptr : &*held;
  }
  uint32_t count = 0;
};

inline uint32_t queue_of(const std::vector<SharedQueue>& queues, EndId end) {
  const auto found = std::ranges::find_if(
      queues, [&](const SharedQueue& queue) { return std::ranges::count(queue.ends, end) != 0; });
  return found == queues.end() ? kNone : found - queues.begin();
}

struct Program {
  Variant variant;
  OldRules old;                                             // Of variant.fabric.
  std::vector<std::pair<std::string, std::string>> params;  // Every parameter and its value, as declared.

  // The fabric's settings.
  uint32_t loss = 0;
  uint32_t link_failures = 0;
  uint32_t nic_failures = 0;
  uint32_t crashes = 0;
  Cpu cpu = Cpu::kTso;
  uint32_t stores = 0;
  bool states_stores = false;  // It is not left to the default.
  bool ownership = false;
  bool dead_adapters_flush = false;
  bool dead_adapters_ignore_close = false;

  // Some thread has a `progress` statement, even one that is exempt. Then no state is done.
  bool has_progress = false;
  std::vector<ProgressGoal> goals;
  Location fair_finish;  // Its line is 0 if there is none.
  // By tally and Budget, the tally after one more fault. A run starts at 0. See lowering/may_abort.cc.
  std::vector<FaultCounts> tally = {{}};
  std::vector<Permit> permits;
  std::vector<FaultCounts> survived;  // The greatest counts within the budgets at which no thread may abort.

  std::vector<std::string> hosts;
  std::vector<Array> arrays;
  uint32_t words = 0;
  std::vector<int64_t> paths;  // The path numbers in use, ascending.
  std::vector<QueuePair> queue_pairs;
  std::vector<SharedQueue> completion_queues;
  std::vector<SharedQueue> pools;
  std::vector<Doorbell> doorbells;
  std::vector<Region> regions;
  std::vector<DeclaredTimer> timers;
  std::vector<ArmedQueue> armed_queues;
  std::vector<Stream> streams;
  std::vector<Sequence> sequences;  // Empty unless the length is `any`.
  std::vector<Notation> notations;
  std::vector<Thread> threads;
  std::vector<Expr> exprs;
  std::vector<Property> invariants;
  std::vector<Property> finals;
  std::vector<Property> covers;
  std::vector<Property> exemptions;  // None can fail.
  std::vector<Exempted> exempted;
  Points points;

  const QueuePair& queue_pair_of(EndId end) const { return queue_pairs[end / 2]; }
  uint32_t host_of(EndId end) const { return queue_pair_of(end).hosts[end % 2]; }
  // Whether what follows a notice can pass it. An early one keeps no order with the placement queue.
  bool notices_can_lag(EndId end) const {
    const QueuePair& pair = queue_pair_of(end);
    return !pair.ordered_landing || (pair.early_notice && !old.early_notices_are_prompt);
  }
  bool lends(EndId end) const { return queue_pair_of(end).lends[end % 2]; }
  const Strays& strays(EndId end) const { return queue_pair_of(end).strays[end % 2]; }
  uint32_t ends() const { return static_cast<uint32_t>(queue_pairs.size() * 2); }
  // kNone if the end has a completion queue of its own.
  uint32_t completion_queue_of(EndId end) const { return queue_of(completion_queues, end); }
  uint32_t pool_of(EndId end) const { return queue_of(pools, end); }
  // The queue in which the notices that this end posts wait to be received.
  Points::Queue queue_of_notices_from(EndId end) const {
    return pool_of(peer_of(end)) == kNone ? Points::kNoticeQueue : Points::kPooledNotices;
  }
  // Whether its receives are raised apart from the notices of its peer, which has a pool.
  bool has_own_receives(EndId end) const {
    return pool_of(end) == kNone && pool_of(peer_of(end)) != kNone && !queue_pair_of(end).states_notices;
  }
  // How many notices an end can have accepted and not yet received. Without a pool, these are its receives.
  uint32_t notice_places(EndId end) const {
    const uint32_t pool = pool_of(end);
    const QueuePair& pair = queue_pair_of(end);
    const uint32_t depth = pair.depth - pair.added_posts;
    const bool are_depth = old.receives_are_depth || (old.depth_states_receives && pair.states_depth);
    if (pool == kNone && !pair.states_notices && are_depth) return depth;
    if (has_own_receives(end)) return std::max(depth, pair.own_receives);
    return std::max({pair.states_notices ? 0 : depth, pool == kNone ? 0 : pools[pool].size, pair.notices});
  }
};

// The first queue pair on which a search has left out a stray, or null. `reached` is by point.
const QueuePair* first_with_stray(const Program& program, const auto& reached) {
  for (uint32_t pair = 0; pair < program.queue_pairs.size(); ++pair) {
    for (const Points::Queue why : {Points::kStray, Points::kCopies}) {
      if (reached.at(program.points.full(pair, why))) return &program.queue_pairs[pair];
    }
  }
  return nullptr;
}

// Whether a search has come to where hardware has runs that the model lacks, so that no `safe` stands.
bool has_left_out_runs(const Program& program, const auto& reached) {
  return program.points.first_held_load(reached) != nullptr || first_with_stray(program, reached) != nullptr;
}

// Whether the end can stop giving completions, because its adapter dies.
inline bool can_fall_silent(const Program& program, EndId end) {
  return program.nic_failures > 0 && !program.dead_adapters_flush && !program.queue_pair_of(end).reliable;
}

// Whether a time-out of the end fails only one request.
inline bool fails_alone(const Program& program, EndId end) {
  return program.queue_pair_of(end).is_srd() && !program.old.srd_fails_whole;
}

inline bool same_adapter(const Program& program, EndId a, EndId b) {
  return program.host_of(a) == program.host_of(b) &&
         program.queue_pair_of(a).path == program.queue_pair_of(b).path;
}

// Whether the step posts a receive that the end can use.
inline bool gives_receive(const Program& program, const Instruction& at, EndId end) {
  const uint32_t pool = program.pool_of(end);
  return pool != kNone ? at.code == Code::kPostRecv && at.number == pool
                       : at.code == Code::kRecv && std::ranges::count(at.pick.ids, end) != 0;
}

// The pool that a late `post_recv` adds to, or kNone for any other step.
inline uint32_t pool_rung_by(const Program& program, const Instruction& at) {
  return at.word.array == kNone ? kNone : program.arrays[at.word.array].doorbell_of;
}

// As a viewer of calls, in place of a thread.
inline constexpr uint32_t kTheAdapter = kNone;

// An index in Thread::buffered_calls, or kNone if the viewer sees that call at once.
inline uint32_t call_hidden_from(const Program& program, uint32_t viewer, uint32_t thread, Code code,
                                 EndId end) {
  const std::vector<BufferedCall>& calls = program.threads[thread].buffered_calls;
  const auto found = std::ranges::find_if(calls, [&](const BufferedCall& call) {
    return call.code == code && call.end == end &&
           (viewer == kTheAdapter ? !call.passes_stores : call.is_shared);
  });
  return viewer == thread || found == calls.end() ? kNone : found - calls.begin();
}

// Whether the end's atomics can run ahead of its earlier words, unless they are `strict`.
inline bool relaxes_atomics(const Program& program, EndId end) {
  const QueuePair& pair = program.queue_pair_of(end);
  return pair.placement == Placement::kAny && !pair.ordered_atomics && !program.old.atomics_are_strict;
}

inline bool has_step(const Program& program, Code code) {
  return std::ranges::any_of(program.threads, [&](const Thread& thread) {
    return std::ranges::count(thread.code, code, &Instruction::code) != 0;
  });
}

// The goals that the instruction serves, if the thread runs it, but for that of a stream.
inline std::vector<uint32_t> goals_served(const Program& program, uint32_t thread, const Instruction& at) {
  std::vector<uint32_t> served;
  for (uint32_t id = 0; id < program.goals.size(); ++id) {
    const ProgressGoal& goal = program.goals[id];
    if (at.code == Code::kEnd
            ? (goal.is_end || program.old.infers_intent) && std::ranges::count(goal.threads, thread) != 0
            : at.code == Code::kProgress && at.number == id) {
      served.push_back(id);
    }
  }
  return served;
}

// kNone unless it is watched.
inline uint32_t goal_of_stream(const Program& program, uint32_t stream) {
  const auto found = std::ranges::find(program.goals, stream, &ProgressGoal::stream);
  return found == program.goals.end() ? kNone : found - program.goals.begin();
}

// Whether a state that is stuck can lead to one that is not, so that a search must ask of each quiet state.
inline bool watches_duties(const Program& program) {
  return std::ranges::any_of(program.goals, &ProgressGoal::is_watched);
}

// Whether a `final` or a watched duty is judged in quiet states in which the thread has yet to end.
inline bool is_judged_midway(const Program& program, const Thread& thread) {
  return watches_duties(program) ||
         ((thread.is_service || thread.exemption != kNone) && !program.finals.empty());
}

// Whether each fair run must come to where no end of a process and no message is owed.
inline bool must_finish(const Program& program) { return program.fair_finish.line != 0; }

inline bool has_fair_goal(const Program& program) {
  return must_finish(program) || std::ranges::any_of(program.goals, &ProgressGoal::is_fair);
}

// Where a goal is asked for, this one stands for any delivery or end of a process.
inline constexpr uint32_t kAnyGoal = kNone;

inline bool is_among(uint32_t goal, const std::vector<uint32_t>& goals) {
  return goal == kAnyGoal ? !goals.empty() : std::ranges::count(goals, goal) != 0;
}

// Whether there are such goals, and to serve any of them is to serve that one.
inline bool stands_for(uint32_t goal, const std::vector<uint32_t>& goals) {
  return is_among(goal, goals) && (goal == kAnyGoal || goals.size() == 1);
}

// Whether a state keeps its tally, since an `abort` can depend on it.
inline bool keeps_tally(const Program& program) {
  return program.tally.size() > 1 && has_step(program, Code::kAbort);
}

inline bool has_avoidable(const Program& program, Code end) {
  return std::ranges::any_of(program.threads, [&](const Thread& thread) {
    return std::ranges::any_of(thread.code,
                               [&](const Instruction& at) { return at.code == end && at.is_avoidable; });
  });
}

inline bool has_avoidable_end(const Program& program) {
  return has_avoidable(program, Code::kCut) || has_avoidable(program, Code::kAbort) ||
         has_avoidable(program, Code::kLeave);
}

inline bool is_on_lock(const Program& program, const Instruction& at) {
  return at.word.array != kNone && program.arrays[at.word.array].is_lock;
}

// Whether the step puts the word that it names in the store buffer, or straight in memory.
inline bool buffers_store(const Program& program, Code code) {
  return program.cpu != Cpu::kSc && enables(code, of(StepKind::kCommitStore));
}
// The size of the device queue of each of the host's adapters.
inline uint32_t device_queue_size(const Program& program, uint32_t host) {
  constexpr uint32_t kMostWords = 32;
  uint32_t words = 0;
  for (const Array& array : program.arrays) {
    words += array.device && array.host == host ? array.size : 0;
  }
  return std::min(words, kMostWords) + program.stores;
}

// How many of a buffer's oldest stores can be the next to reach memory, at most.
inline uint32_t stores_that_can_commit(const Program& program) {
  return program.cpu == Cpu::kArm ? program.stores : 1;
}
inline bool writes_memory(const Program& program, Code code) {
  return writes_word(code) && !buffers_store(program, code);
}

}  // namespace ringcheck

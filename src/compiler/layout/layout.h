// The packed state of one variant: a column or a queue for everything that its merged steps can tell apart.
//
// A part that the variant never uses takes no bits, and reads as a constant. Immutable once built.
#pragma once

#include <map>
#include <vector>

#include "compiler/layout/storage.h"
#include "merge/plan.h"

namespace ringcheck::compiler {

// Numbers the words of some arrays from 0, so that a queue entry needs few bits for an address.
class AddressSpace {
 public:
  void add(const Program& program, uint32_t array);
  int64_t base(uint32_t array) const { return bases_.at(array); }
  bool has(uint32_t array) const { return bases_.contains(array); }
  int64_t size() const { return size_; }
  Range range() const { return size_ == 0 ? Range() : Range(0, size_ - 1); }
  const std::vector<uint32_t>& arrays() const { return arrays_; }  // By ascending base.

 private:
  std::vector<uint32_t> arrays_;
  std::map<uint32_t, int64_t> bases_;
  int64_t size_ = 0;
};

// Numbers the kinds that a queue's entries can really have from 0.
template <typename Kind>
class KindCodes {
 public:
  void add(Kind kind) {
    if (codes_.try_emplace(kind, codes_.size()).second) {
      kinds_.push_back(kind);
    }
  }
  Kind kind(int64_t code) const { return kinds_[code]; }
  bool has(Kind kind) const { return codes_.contains(kind); }
  int64_t code(Kind kind) const { return codes_.at(kind); }
  Range range() const { return codes_.empty() ? Range() : Range(0, codes_.size() - 1); }
  Value is(Value stored, Kind kind) const { return has(kind) ? stored == code(kind) : 0; }

 private:
  std::map<Kind, int64_t> codes_;
  std::vector<Kind> kinds_;
};

// One word or notice on its way from the send queue to its place, or a packet that carries neither.
enum class Item : uint8_t {
  kWord,       // kAddress, kValue.
  kSource,     // A word not yet read: kValue holds its source's address.
  kUpdate,     // An accepted atomic's word.
  kNotice,     // kValue.
  kImmediate,  // A notice that is accepted together with the word before it.
  kProbe,      // A read or a flush.
  kArrived,    // The last word of a request, which has overtaken.
  kAtomic,     // And up, one for each verb: kAddress, kValue, kExpected.
};
constexpr Item atomic_item(Verb verb) {
  return static_cast<Item>(static_cast<int>(Item::kAtomic) + static_cast<int>(verb));
}

// What a copy of an item keeps as it is.
inline constexpr std::array kPartsOfPacket = {Part::kKind,   Part::kAddress, Part::kValue, Part::kExpected,
                                              Part::kRegion, Part::kKey,     Part::kStrict};

// What an unacknowledged request still needs besides being accepted. A read has one of these for each word.
enum class Due : uint8_t {
  kNothing,
  kReply,    // Nothing, but a fence may be waiting for its acknowledgement.
  kFlush,    // To be sampled. It has kAhead and kPersists, and covers kPlaces words from address kExpected.
  kSample,   // To be sampled, once kAhead is 0: kAddress, for kLocal.
  kResult,   // kValue, once accepted, to be returned to kLocal.
  kExecute,  // To run, and then it is a kResult for kLocal.
  kExecuteOnly,  // To run; its result is dead.
};
constexpr bool has_local(Due due) {
  return due == Due::kSample || due == Due::kResult || due == Due::kExecute;
}

// What `poll` gives for an error, packed so that FLUSHED is 0.
inline constexpr int64_t kRetryExceeded = 1;
inline constexpr int64_t kFlushed = 2;
inline constexpr int64_t kAccess = 4;
inline constexpr int64_t kRnrExceeded = 3;
constexpr int64_t failure_code(int64_t status) {
  return status < kFlushed ? status : status == kFlushed ? 0 : status - 1;
}

// A field of a direction gets its role from the part that declares it. Unless a field of the first two parts
// is set, the direction has no action. Every field is part of the shape, unless pull/shapes.cc leaves it out.

// Work that an adapter owes.
struct OwedLayout {
  Queue requests;
  Queue revocations;  // As in the reference checker: kRegion and kAhead.
};

// What is under way from the requester, or has yet to show at the responder. It holds up `drained`.
struct UnderWayLayout {
  // The peer's placement queue, which is the first `placing` items, and then all that is yet to be accepted.
  Queue items;
  Queue unexecuted;  // Accepted atomics: as they were as items, and kAhead.
  Queue stale;       // Items that were in flight at a reset. kStale is a StaleFit, and kAhead a StaleBond.
  Column has_strays;
  // As in the reference checker. Each is an item, with its Precursor in kAhead, and kStale if it is live. The
  // `imm` of a word is in kId, if it has kSignaled.
  Queue copies;
  Column has_more_copies;
  Column has_old_answers;
  Queue pieces;    // Under `srd`, as in the reference checker. kKind is the stage, and kStrict `resends`.
  Column delayed;  // So many of the newest notices cannot be received yet.
  Column orphans;  // As in the reference checker.
};

// All that an end has posted, up to its peer's notice queue. In `items` and `requests`, kLast marks a
// request's last entry. The fields here give the direction no action by themselves.
struct DirectionLayout : OwedLayout, UnderWayLayout {
  // For each field of those parts, the column that is 0 unless the field is set.
  std::vector<const Column*> under_way() const;
  std::vector<const Column*> activity() const;  // Of both.
  // Whether the end serves nothing as a responder.
  bool is_deaf(const uint64_t* state) const { return error.read(state) != 0 && serving.read(state) == 0; }

  Column error;      // Of the requester.
  Column rejoining;  // Likewise, as in the reference checker's EndState.
  Column connection;
  Column severed;
  Column displaced;
  Column precursor;
  Column forestalled;
  Column denied;
  Column late_pieces;
  Column timed_out;
  Column vanished;
  Column orphan_turns;  // See Orphans.

  Column placing;
  Column placing_requests;  // Those of them that are whole; left out where each item is a request.
  bool has_long_requests = false;
  KindCodes<Item> item_kinds;
  Queue notices;
  Column abandoned;                    // As in the reference checker's EndState.
  std::map<uint32_t, Column> settles;  // For each thread that can settle: how many items it still waits for.
  std::map<uint32_t, Column> settle_atomics;  // Likewise, how many of `unexecuted`.
  std::map<uint32_t, Column> settle_notices;  // And how many delayed notices.

  Column accepted;  // How many entries of `requests` have been.
  Column answered;  // How many replies no longer hold up a fence.
  // So many of the oldest failed requests reach up to the last that has packets to send. Under `srd`, they
  // own the last pieces.
  Column sending;
  KindCodes<Due> due_kinds;

  Queue completions;     // Those that are OK, then perhaps a RETRY_EXC, then the FLUSHED.
  Column failures;       // How many are not OK.
  Column first_failure;  // The status of the first of those, as failure_code() gives it.
  Column unsignaled;     // Places held for a later completion.
  Column silent;         // Its adapter has died, and gives no more completions.
  Column fading;         // It has died, and the end can still fall silent.
  Column dying;          // It has died, and has yet to stop.
  Column serving;        // The end is in error only by that death, and still works as a responder.
  Column gave_up;        // No result lands after the next error completion.
  Column places;         // All that are taken in the send queue.

  AddressSpace targets;  // Of items.
  AddressSpace sources;
  AddressSpace sampled;  // Of reads.
  AddressSpace results;

  Queue loans;  // One for each place, if the end lends: kPlaces words from kLocal.
  AddressSpace lent;
};

// The posts in one thread's store buffer.
struct PostBufferLayout {
  Queue posts;  // kKind is an index in Plan::buffered_posts, and kAhead the stores that it waits for.
  std::vector<Column>
      operands;  // Of each post, by their order in saved_operands(), less their lowest values.
  std::map<EndId, Column> places;  // That they keep in each send queue.
};

// The operands of a post, and the values that each can have once inline data is fitted to its target.
std::vector<std::pair<const ExprId*, Type>> saved_operands(const Program& program, const Instruction& post);

// The old values of one array that one thread can still load.
struct OldValuesLayout {
  Column counts;               // For each word.
  std::vector<Column> values;  // By age, from 1.
  std::vector<Column> born;    // Likewise their dates, where the thread keeps those.
  std::vector<Column> lost;
};

struct ThreadLayout {
  std::vector<Pc> rests;  // Where it can rest. `position` is an index in this.
  Column position;
  // A scalar is stored only at rests where it is live, so those that are never live together share a column.
  std::vector<Column> scalars;
  std::vector<uint32_t> scalar_of;    // For each variable, or kNone.
  std::map<uint32_t, Column> arrays;  // By variable.
  Queue stores;
  AddressSpace stored;
  std::vector<uint32_t> locks;  // Their addresses among those. A store to one passes no other.
  PostBufferLayout buffered;
  std::map<uint32_t, Column> taken;  // By buffered call, and then by store. See BufferedStore::taken.
  std::map<uint32_t, OldValuesLayout> old_values;  // By array.
  Column dates;                                    // The cells of its Dates.

  int64_t position_of(Pc pc) const;  // -1 if it never rests there.
};

// One adapter's device queue: kAddress, kValue, and kStrict if a read waits for the word.
struct DeviceLayout {
  Queue queue;
  AddressSpace words;
};

// One persistent array, as in the reference checker's DurableWord. It is blank once no crash can come.
struct DurableLayout {
  Column values;
  Column writers;
};

struct StreamLayout {
  Column delivered;
  Column seen;
};

struct Layout {
  // Throws InputError if a state would be wider than kMaxStateBytes.
  explicit Layout(const Plan& plan);

  size_t words = 0;
  std::vector<Column> memory;  // For each array. One that nothing reads has no bits.
  std::vector<ThreadLayout> threads;
  std::vector<DirectionLayout> directions;  // For each end.
  std::vector<StreamLayout> streams;
  std::map<uint32_t, DurableLayout> durable;  // By array.
  std::map<EndId, DeviceLayout> devices;      // By the first end of each adapter that writes device memory.
  std::vector<Column> keys;                   // Of each region.
  std::vector<Column> receives;               // For each pool.
  std::vector<Column> unseen_receives;        // For each doorbell, as in the reference checker's State.
  std::vector<Column> lengths;                // For each class of sequences; -1 before any thread has run.
  std::vector<Column> turns;  // Likewise: the state also stands for what any number of turns make of it.
  Column blanks;              // The guesses of blanking.h are in use.
  Column loss;
  Column link_failures;
  Column nic_failures;
  Column crashes;
  Column tally;                 // An index in Program::tally.
  std::vector<Column> signals;  // See language/signals.h.
  Column failed_paths;
  Column paths_are_cut;  // Nothing crosses those, or a disconnected pair. Set only to judge `stuck`.
  // Only for cycles. Steps set these flags, and never clear them. Goal g has kServed + g.
  enum Deed : uint8_t { kMoved, kTriedGuard, kServed };
  Column deeds;
  // Only for logs. Each post, poll, `recv` and `deliver` adds its thread, pc, pick, operands and results. A
  // count past the column's size says that some did not fit.
  Column log;
  Column logged;

  // Those of the arrays, the threads, the directions and the streams, then the rest. Some may be empty.
  std::vector<Component> components;
  size_t thread_component(uint32_t thread) const { return memory.size() + thread; }
  size_t direction_component(EndId end) const { return thread_component(threads.size()) + end; }
  size_t stream_component(uint32_t stream) const { return direction_component(directions.size()) + stream; }

  bool keeps_old_values(uint32_t array) const;

  // Before any thread has run.
  std::vector<uint64_t> blank_state(const Program& program) const;
};

inline EndId first_end_of_adapter(const Program& program, EndId end) {
  EndId first = 0;
  while (!same_adapter(program, first, end)) {
    ++first;
  }
  return first;
}

// What a request of this post is due at first.
Due first_due(const Plan& plan, EndId end, const Post& post);

}  // namespace ringcheck::compiler

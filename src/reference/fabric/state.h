// A whole state of a variant, as plain data. docs/fabric.md gives the meaning of each part.
//
// A state holds no history: nothing is numbered, and what waits for part of a placement queue keeps only a
// count of the items ahead of it. Every queue has its oldest entry first.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "language/failures.h"
#include "language/program.h"
#include "language/tables/stages.h"

namespace ringcheck {

// One word of a request's payload or result.
struct Datum {
  enum Stage : uint8_t {
    kAwaited,  // A source word not yet fetched, or a result not yet sampled. `value` is 0.
    kHeld,     // `value` is known.
    kPassed,   // A source word that was transmitted, or a result that was returned. `value` is 0.
  };
  Stage stage = kAwaited;
  int64_t value = 0;
  bool operator==(const Datum&) const = default;
};

// The region that a request reaches and the key that it shows. For a `send`, the region that it revokes.
struct Grant {
  uint32_t region = kNone;
  int64_t key = 0;
  bool operator==(const Grant&) const = default;
};

// A request that is not yet acknowledged.
struct Request {
  Verb verb = Verb::kWrite;
  bool signaled = false;
  bool fence = false;
  int64_t id = 0;
  uint32_t remote = 0;  // Addresses; 0 where the verb has none.
  uint32_t local = 0;
  int64_t operand = 0;   // An atomic's last operand, or a flush's Post::covers.
  int64_t expected = 0;  // The one before that, if it has two, or a flush's Post::persists.
  std::optional<int64_t> notice;
  std::vector<Datum> data;   // One a word. An atomic and a flush have one, and a send has none.
  uint32_t transmitted = 0;  // Packets in flight or accepted.
  uint32_t accepted = 0;
  uint32_t ahead = 0;  // An accepted read or flush waits for this many items of the peer's placement queue.
  Grant grant;
  bool strict = false;
  uint32_t device_ahead = 0;  // A read of device memory waits for this much of the peer's device queue.
  int64_t unseen = 0;         // The unseen receives before it, as language/doorbells.h packs them.
  bool operator==(const Request&) const = default;
};

// A packet holds all that its responder needs, because it can outlive its request.
struct Packet {
  Verb verb = Verb::kWrite;
  bool last = true;      // Of its request.
  uint32_t address = 0;  // Of a write's word, or an atomic's; else 0.
  int64_t value = 0;     // A write's word, or Request::operand.
  int64_t expected = 0;
  std::optional<int64_t> notice;
  // Its word has overtaken. What is left is its notice, as of a `send`, or else only a mark.
  bool arrived = false;
  bool is_mark() const { return arrived && !notice; }
  Grant grant;
  bool strict = false;
  int64_t unseen = 0;  // As in its request.
  // Only while it is stale.
  StaleFit fit = StaleFit::kPossible;
  StaleBond bond = StaleBond::kNothing;
  bool operator==(const Packet&) const = default;
};

// A packet that its responder has taken, and that may have been retransmitted.
struct Copy {
  Packet packet;
  Precursor precursor = Precursor::kNothing;
  bool is_live = false;  // The responder has reset, and has not used its number since.
  bool operator==(const Copy&) const = default;
};

// An item of a placement queue: accepted, but not yet visible.
struct Pending {
  enum Kind : uint8_t { kWord, kUpdate, kNotice };
  Kind kind = kWord;
  bool last = true;  // No more of its request is behind it in the queue, or has yet to be accepted.
  uint32_t address = 0;
  int64_t value = 0;
  bool strict = false;
  uint32_t words = 0;            // Under `srd`, a notice waits only for this many words from `address`.
  int64_t awaited = 0;           // The Thread::revoke_bit of each `revoke` that waits for it.
  bool ends_connection = false;  // What is behind it came on a fresh connection, and need not wait for it.
  bool operator==(const Pending&) const = default;
};

// An atomic that was accepted under `atomics = any`, and has yet to run.
struct Unexecuted {
  Packet packet;
  bool stale = false;    // No request gets its result.
  uint32_t ahead = 0;    // It waits for this many items of the placement queue.
  int64_t awaited = 0;   // The Thread::revoke_bit of each `revoke` that waits for it.
  bool parted = false;   // Its responder has since reset to a fresh connection.
  uint32_t own_end = 0;  // Then the items of its own connection end here. 0 if none is left.
  bool operator==(const Unexecuted&) const = default;
};

// As `poll` gives them.
enum class Status : uint8_t { kOk, kRetryExceeded, kFlushed, kRnrExceeded, kAccess };

struct Completion {
  Status status = Status::kOk;
  int64_t id = 0;
  uint32_t places = 1;  // That polling it frees: its own, and those held by earlier unsignaled requests.
  bool operator==(const Completion&) const = default;
};

// Under `ownership`: the local words of one request, which no thread may store to.
struct Loan {
  uint32_t first = 0;
  uint32_t words = 0;
  bool operator==(const Loan&) const = default;
};

// Under `srd`: one word or notice of a request. What its stage does not need is 0.
struct SrdPiece {
  PieceStage stage = PieceStage::kDone;
  bool last = true;  // Of its request.
  uint32_t remote = 0;
  uint32_t local = 0;
  int64_t value = 0;
  uint32_t ahead = 0;    // An unsampled word waits for this many items of the peer's placement queue.
  bool resends = false;  // A fetched word keeps `local`, because a loss can have it fetched again.
  int64_t unseen = 0;    // As in its request.
  bool operator==(const SrdPiece&) const = default;
};

// An accepted `send` that has yet to change its region's key.
struct Revocation {
  uint32_t region = 0;
  uint32_t ahead = 0;  // The notices before its own that have yet to be raised.
  bool operator==(const Revocation&) const = default;
};

// A field of an end gets its role from the part that declares it. Unless a field of the first three parts is
// set, the end has no step. Every field is encoded, and is part of the key of merged steps.

// Work that the end owes as a requester.
struct EndOwed {
  std::vector<Request> requests;  // Once the end is in error, they have failed.
  bool operator==(const EndOwed&) const = default;
};

// What is under way from the end. It holds up the end's `drained`.
struct EndOutbound {
  std::vector<Packet> in_flight;       // From this end to its peer.
  std::vector<Unexecuted> unexecuted;  // At its peer.
  std::vector<Packet> stale;     // Those that were in flight at a reset. No word among them has a notice.
  bool has_strays = false;       // Copies of its requests, or responses to them, may be under way.
  std::vector<Copy> copies;      // This and the next two only where strays are followed.
  bool has_more_copies = false;  // Than there was room for, since its peer's reset.
  bool has_old_answers = false;  // Some of those responses are to an earlier connection.
  // Under `srd`, in place of packets: those of `requests`, or late ones. Under `ud`, the datagrams in flight.
  std::vector<SrdPiece> pieces;
  Orphans orphans = kNoOrphans;  // Reads that its peer has accepted, and that no request waits for.
  bool operator==(const EndOutbound&) const = default;
};

// What it has accepted as a responder, and has yet to show. It holds up its peer's `drained`.
struct EndInbound {
  std::vector<Pending> placement;
  uint32_t delayed = 0;  // So many of the newest notices cannot be received yet.
  bool operator==(const EndInbound&) const = default;
};

// What gives the end no step by itself.
struct EndAtRest {
  bool error = false;
  // As a requester. The send queue is `completions`, then `unsignaled` places, then `requests`.
  std::vector<Completion> completions;
  uint32_t unsignaled = 0;  // Acknowledged, but held for a later completion.
  // As a responder.
  std::vector<int64_t> notices;
  std::vector<Revocation> revocations;
  uint32_t buffered = 0;  // Places in the send queue that are kept for posts in a store buffer.
  // As a requester again.
  uint32_t abandoned = 0;    // So many of `unexecuted` were there when its peer went into error or was reset.
  bool displaced = false;    // A reset has left its peer ahead of it in their sequence numbers.
  bool rejoining = false;    // It has reset, and its peer has yet to.
  uint32_t connection = 0;   // The number that its reset named. 0 unless it is rejoining.
  bool severed = false;      // Its peer has reset, and forgotten an atomic that a request still waits for.
  uint32_t answered = 0;     // So many of its oldest reads, atomics and flushes no longer hold up a fence.
  std::vector<Loan> loans;   // One for each place that is taken in the send queue, if the end lends.
  bool denied = false;       // Its peer has denied the oldest request that is not wholly served.
  uint32_t late_pieces = 0;  // So many of the first pieces are of requests that have timed out. 0 in error.
  bool timed_out = false;    // A request has, which `failed` shows as it does an error. False in error.
  Status next_error = Status::kFlushed;  // What the oldest failed request will get.
  uint32_t with_pieces = 0;  // Under `srd`, so many of the oldest failed requests still own the last pieces.
  bool vanished = false;     // Of its pieces, only what was served still counts. False if it has none.
  uint32_t served = 0;       // In error, so many of the oldest requests can still be acknowledged.
  bool silent = false;       // Its adapter has died, and gives completions only to `requests`.
  uint32_t unanswered = 0;   // The places of those that get none.
  bool fading = false;       // Its adapter has died, and it can still fall silent.
  bool dying = false;        // Its adapter has died, and has yet to stop.
  bool serving = false;      // It is in error only by that death, and still works as a responder.
  // Of the next packet that its peer takes. Unless strays are followed, only those count that come while it
  // rejoins.
  Precursor precursor = Precursor::kNothing;
  uint32_t forestalled = 0;  // So many of the first requests in flight have taken old acknowledgements.
  std::vector<uint32_t> orphan_turns;  // See Orphans. Empty if there is none.
  bool operator==(const EndAtRest&) const = default;
};

// It declares no field of its own.
struct EndState : EndOwed, EndOutbound, EndInbound, EndAtRest {
  bool is_deaf() const { return error && !serving; }  // As a responder.
  bool has_failed() const { return error || timed_out; }
  bool operator==(const EndState&) const = default;
};

template <typename Part>
bool has_any(const EndState& end) {
  return static_cast<const Part&>(end) != Part();
}

inline bool is_idle(const EndState& end) {
  return !has_any<EndOwed>(end) && !has_any<EndOutbound>(end) && !has_any<EndInbound>(end);
}

struct BufferedStore {
  uint32_t address = 0;
  int64_t value = 0;
  bool fenced = false;  // Under `arm`: a post or a `store_fence` follows it, so no later store can pass.
  // By Thread::buffered_calls: the places that polls have freed or posts have taken right behind it, or the
  // notices that were received there. With a pool, 1 stands for any number of notices.
  std::vector<uint32_t> taken;
  bool operator==(const BufferedStore&) const = default;
};

// Under `arm`: a value that a word has lost, but that a thread's load can still give.
struct OldValue {
  uint32_t address = 0;
  int64_t value = 0;
  uint32_t born = 0;  // Its dates, or 0 where the thread keeps none. See merge/dates.h.
  uint32_t lost = 0;
  bool is_lost_by(uint32_t date) const { return lost != 0 && lost <= date; }
  bool operator==(const OldValue&) const = default;
};

// A post in a store buffer.
struct BufferedPost {
  uint32_t ahead = 0;  // The stores that it waits for; never 0.
  Pc pc = 0;
  EndId end = 0;
  Request request;
  bool operator==(const BufferedPost&) const = default;
};

struct ThreadState {
  Pc pc = 0;                       // A step, a kEnd, or a kAwait that can never pass.
  std::vector<int64_t> variables;  // In declared order, an array's elements side by side.
  std::vector<BufferedStore> stores;
  std::vector<BufferedPost> posts;
  // A `settle` waits for so many items of the placement queue of `settle_end`, atomics that have yet to run
  // there, and delayed notices. `settle_end` is 0 if none.
  uint32_t settle_ahead = 0;
  uint32_t settle_atomics = 0;
  uint32_t settle_notices = 0;
  EndId settle_end = 0;
  std::vector<OldValue> old_values;  // By address, and then the newest first.
  std::vector<uint32_t> dates;       // The cells of its Dates.
  bool is_settling() const { return settle_ahead + settle_atomics + settle_notices != 0; }
  bool operator==(const ThreadState&) const = default;
};

struct StreamState {
  uint32_t delivered = 0;
  std::vector<uint8_t> seen;  // For each message of an unordered stream; else empty.
  bool operator==(const StreamState&) const = default;
};

// A word that an adapter has written to device memory, but that no load sees yet.
struct DeviceWord {
  uint32_t address = 0;
  int64_t value = 0;
  bool relaxed = false;  // No read waits for it.
  bool operator==(const DeviceWord&) const = default;
};

// What a crash would leave of a persistent word.
struct DurableWord {
  int64_t value = 0;
  int64_t writers = 0;  // The QueuePair::flush_bits of the ends that have written the word since.
  bool operator==(const DurableWord&) const = default;
};

enum PathHealth : uint8_t {
  kPathWorks,
  kPathFailed,
  kPathCut,  // It has failed, and carries nothing. Only the runs that judge `stuck` have this.
};

struct State {
  std::vector<int64_t> memory;  // By address.
  std::vector<ThreadState> threads;
  std::vector<EndState> ends;
  uint32_t loss = 0;  // What is left of each budget.
  uint32_t link_failures = 0;
  uint32_t nic_failures = 0;
  uint32_t crashes = 0;
  bool seeks_way_out = false;         // Set only in the runs that judge `stuck`.
  uint32_t tally = 0;                 // An index in Program::tally.
  std::vector<uint8_t> failed_paths;  // A PathHealth, by index in Program::paths.
  std::vector<StreamState> streams;
  std::vector<std::vector<EndId>>
      completion_orders;      // Up to version 2: each shared queue's completions, by end.
  std::vector<int64_t> keys;  // Of each region.
  std::vector<std::vector<DeviceWord>> device_queues;  // For each adapter, if the variant has device memory.
  std::vector<uint32_t> receives;                      // Posted, in each pool.
  // For each of Program::doorbells: so many of the newest receives may have yet to reach their adapter.
  std::vector<uint32_t> unseen_receives;
  std::vector<DurableWord> durable;  // By address. Empty unless a crash can still come.
  std::vector<int64_t> signals;      // See language/signals.h.
  bool operator==(const State&) const = default;
};

// Of what the end has sent.
inline bool has_anything_under_way(const State& state, EndId end) {
  return has_any<EndOutbound>(state.ends[end]) || has_any<EndInbound>(state.ends[peer_of(end)]);
}

// Likewise, but without answers that only wait to be landed or completed.
inline bool has_anything_to_show(const State& state, EndId end) {
  return state.ends[end].vanished ? has_any<EndInbound>(state.ends[peer_of(end)])
                                  : has_anything_under_way(state, end);
}

// How many packets carry the request.
uint32_t packets_of(const Request& request);

// Whether it has a result, and all of that is in local memory.
bool has_landed(const Request& request);

// How many places of the send queue are taken.
uint32_t send_places(const EndState& end);

// Appends a self-delimiting number.
void put_number(int64_t number, std::string& bytes);

// Replaces `bytes` with an encoding of the state. Two states have the same bytes only if they are equal.
void encode(const State& state, std::string& bytes);

// Appends it instead.
void put_state(const State& state, std::string& bytes);

// The reverse. `bytes` must begin with what encode() gave.
void decode(std::string_view bytes, State& state);

}  // namespace ringcheck

// The partitions that one member owns for one job: their visited sets and frontiers, and the work on them.
//
// A shard always has one open level: the new states found by expanding the frontier. A search is
//
//   set_routes(); seed();
//   repeat:  expand(), next_batch() and receive(), then flush(), until the whole group is quiet;
//            settle(); summary(); advance(); retire()
//
// so level 0 is an open level that holds the initial state, over an empty frontier. Calls marked "between
// levels" need an open level on which nothing has been done: the start, or after advance() or
// abandon_level().
//
// One thread at a time. No sockets or clocks, and no files but its scratch; the same calls give the same
// bytes. The encodings carry no checksum, and bytes that are not an encoding are reported, never trusted.
//
// A call throws FailedCheck if states or fingerprints have changed in this shard's memory. The shard is then
// fit only to be destroyed.
#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <memory>
#include <optional>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "base/failed_check.h"
#include "base/scratch.h"
#include "compiler/model.h"
#include "shard/layout.h"
#include "shard/tally.h"

namespace ringcheck {

inline constexpr int kFingerprintBits = 96;

// A bound on the chance that two of so many states share a fingerprint, which would hide one of them, or
// that two points of their walks do, which could hide a hang.
double collision_probability(uint64_t states);

// Where a partition's records go: the number (under kMaxMembers) of the next member on their way, or one of:
using Route = uint32_t;
inline constexpr Route kRouteHere = 0xffffffff;     // This shard owns the partition.
inline constexpr Route kRouteNowhere = 0xfffffffe;  // Dropped, as when only lost partitions are recomputed.
inline constexpr Route kMaxMembers = 1U << 16;

struct Batch {
  Route to = 0;
  uint32_t records = 0;  // With the claims.
  std::string bytes;
  std::string claims;
};

// A finding with its state. They order as reported: a violation of a state (step 0) before one of a step,
// then by the state's words, the kind and the step.
struct StateFinding {
  std::vector<uint64_t> state;
  ViolationKind kind = ViolationKind::kAssertion;
  StepId step = 0;

  std::strong_ordering operator<=>(const StateFinding& other) const;
  bool operator==(const StateFinding&) const = default;
};

inline constexpr uint64_t kNoProgress = std::numeric_limits<uint64_t>::max();

inline constexpr uint8_t kReached = 0xff;  // See Shard::coverage().

// A step that passed a limit of the language.
struct GivenUp {
  uint64_t rank = 0;  // A hash of its state if the level is expanded singly, and otherwise 0.
  std::string why;
  auto operator<=>(const GivenUp&) const = default;
};

struct LevelSummary {
  Tally found;
  uint64_t min_progress = kNoProgress;  // Of the states found.
  Tally expanded;                       // Hashed anew, once their steps had been taken.
  uint64_t transitions = 0;
  uint64_t probes = 0;  // Successors looked up here. In a group, they add up to the transitions.
  // Hashes of the successors and claims that left this shard, less those that reached it; and of the claims
  // that it granted, less those that it was granted. In a group they add up to 0, unless one changed on its
  // way.
  uint64_t in_transit = 0;
  uint64_t work = 0;                          // As in Expansion.
  std::optional<StateFinding> least_finding;  // Among the states expanded.
  // From then on the shard only checks the states of no lesser rank, so `found` is not whole.
  std::optional<GivenUp> given_up;
  // The calls of the expander that left a finding or a suspect, or gave up. It shows if those are lost.
  uint64_t alarms = 0;
};

struct ShardOptions {
  size_t memory_budget_bytes = std::numeric_limits<size_t>::max();  // Beside the process's limit.
  size_t batch_bytes = 56 << 10;      // A batch is ready at this size, and passes it by less than one record.
  size_t table_bytes = 16 << 20;      // A larger table is split.
  size_t candidate_bytes = 64 << 20;  // Of the successors that are looked up on disk together.
  Scratch* scratch = nullptr;         // Where states go when memory is short. It must outlive the shard.
  size_t open_claims = 512 << 10;     // While more wait for their answers, successors are sent whole.
};

// The scratch disk has lost or damaged states. Any call that reads states may throw it, and the shard is then
// fit only to be destroyed.
class ScratchError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

inline constexpr const char* kChangedFingerprint = "a fingerprint changed in memory";

class Shard {
 public:
  // Starts with every route kRouteNowhere. The layout must be valid.
  Shard(std::shared_ptr<const Model> model, const PartitionLayout& layout, const ShardOptions& options = {});
  ~Shard();
  Shard(const Shard&) = delete;
  Shard& operator=(const Shard&) = delete;

  // Between levels. One route a partition. Partitions that leave are dropped; those that arrive start empty.
  void set_routes(std::span<const Route> routes);

  // --- The open level ---

  // Adds the initial state, if its partition is here. Every member calls it, for level 0.
  void seed();
  // Likewise any records, for a search that starts elsewhere.
  void seed(std::span<const uint64_t> records);

  // Expands about `max_states` more states of the frontier, or fewer, or a part of one, if they take
  // unusually much work. Successors are probed here or added to batches.
  void expand(size_t max_states);
  uint64_t unexpanded() const;  // Borrowed states too.

  // Between levels. In the open level, successors stay here, and their owners get only claims to them (see
  // claims.h). No shard of the group can then abandon the level. Once this one has expanded `kept_states`, it
  // sends the rest of its successors to their owners after all, so that it keeps no more than its share of
  // the search.
  void send_claims(uint64_t kept_states = UINT64_MAX);
  // Like receive(), for a Batch's claims, if it has any. Each such call will have an answer.
  std::optional<uint32_t> take_claims(Route from, std::string_view claims, bool may_forward = false);
  // The oldest answer that is owed to that member, once all that it forwarded has been answered. The member
  // gives it to take_answer(), which is false if it does not fit the claims.
  std::optional<std::string> next_answer(Route to);
  bool take_answer(Route from, std::string_view answer);

  // Any shard can expand any state. lend() takes up to so many out of those that this one has yet to expand,
  // and may give none. borrow() adds them to another's, and is false if the bytes are malformed.
  std::string lend(size_t max_states);
  bool borrow(std::string_view bytes);

  // Takes in a Batch's bytes, and returns its number of records. With `may_forward`, records of other
  // members' partitions follow their routes; without, they are an error. After an error (nothing is returned)
  // part of the batch may have been taken, so the level must be abandoned.
  std::optional<uint32_t> receive(std::string_view bytes, bool may_forward = false);

  // Ready batches, oldest first. The caller bounds them, by not calling expand() while it cannot send.
  std::optional<Batch> next_batch();
  // Makes a partly filled batch ready.

  void flush(Route to);

  // Spends a few milliseconds on moving states to disk, if the process is short of memory. The calls that add
  // states do so themselves; this is for a shard that waits. True if it did anything.
  bool make_room();
  // Whether states are on disk, or memory is so full that they may soon go there.
  bool near_overflow() const;

  // True once a state has been refused for want of memory and disk. The level must then be abandoned, or the
  // partition that was being imported cleared.
  bool out_of_memory() const;

  // Successors that may be repeats of states on disk are not looked up at once. Once no more can arrive, call
  // this until it is false. It takes a few milliseconds, or as long as a hundred reads.
  bool settle();

  // What this shard has done in the open level so far. Not if out_of_memory().
  LevelSummary summary() const;

  // Begins the frontier again, one state at a time. That is slower, but gives the least `given_up` whatever
  // the order of the states. The open level keeps its states. Only where advance() is allowed.
  void expand_again_singly();

  // Closes the open level: its states become the frontier. Needs the frontier all expanded, the level
  // settled, every batch taken and every claim answered.
  void advance();

  // Forgets the open level's states, counters, findings and batches, and clears out_of_memory(). The frontier
  // will be expanded again. Each state may cost a read of the disk, so it stops after about `states`, and
  // then returns true and must be called again before anything else.
  bool abandon_level(size_t states = SIZE_MAX);

  // Between levels. Forgets visited states with less progress than `min_progress`, which must be at most the
  // least progress in the whole group's frontier. They stay in tally() and audit(). Meeting one again is an
  // error (in receive) or a failed check (in expand), so to go back to an earlier level after this, make
  // a new Shard.
  void retire(uint64_t min_progress);
  uint64_t retired_below() const;

  // --- Checkpoints and moves. Each partition named must be here. The encoders append to `out`. ---

  // A partition can be larger than memory, so it is read in pieces of about a megabyte, each of which can be
  // imported alone. Such a call gives the piece at `at`, which may be empty, and moves `at` on. It returns
  // true if more remain.
  struct Cursor {
    uint64_t part = 0;
    uint64_t key = 0;
    bool operator==(const Cursor&) const = default;
  };

  // The part of the frontier that is filed under the partition. Those may be any states,
  // whoever owns them. Callable at any time.
  bool encode_frontier(uint32_t partition, Cursor& at, std::string& out) const;
  // Between levels. The visited states that are not retired, frontier included, at 12 bytes each and in the
  // order of their progress. `only_unsaved` is allowed only if unsaved_states() has a value. After
  // begin_saving() it is callable at any time, and gives the states of that moment. But if some have
  // overflowed since, it may give too many or, with `only_unsaved`, too few.
  bool encode_visited(uint32_t partition, Cursor& at, std::string& out, bool only_unsaved = false) const;
  // Of such a piece. Once retire() passes it, the piece is not needed again.
  static uint64_t greatest_progress(std::string_view visited);
  static uint64_t count_states(std::string_view visited);

  // Between levels. Sets the partition's present states apart from those to come, until one of the next two
  // calls. It reads no table. The caller must not retire() states that it has yet to encode.
  void begin_saving(uint32_t partition);
  // Those states are saved, and later ones are not. Without begin_saving(), all are.
  void mark_saved(uint32_t partition);
  void cancel_saving(uint32_t partition);
  // Nothing while some visited states have overflowed to disk, where they lose their marks.
  std::optional<uint64_t> unsaved_states(uint32_t partition) const;

  // Between levels. Each returns the tally of what it has added, to be held against the ledger. It returns
  // nothing if the bytes are malformed, repeat a state that is in memory
  // or do not fit in memory; then clear() the partition.
  // An encode_visited(). Call retire() first: what is below it is passed over.
  std::optional<Tally> import_visited(uint32_t partition, std::string_view bytes);
  // An encode_frontier(), which is added to the frontier. It does not touch the visited set.
  std::optional<Tally> import_frontier(uint32_t partition, std::string_view bytes);
  void import_retired(uint32_t partition, const Tally& retired);

  // Between levels. Empties a partition, and clears out_of_memory().
  void clear(uint32_t partition);

  // --- Accounts ---

  // Every state that the partition has visited, retired ones and the open level's included. tally() is a
  // running total; audit() reads every table entry, a piece at a time, and adds it to `total`.
  Tally tally(uint32_t partition) const;
  bool audit(uint32_t partition, Cursor& at, Tally& total) const;
  Tally tally_of(std::span<const uint64_t> records) const;  // Of any states.
  Tally retired_tally(uint32_t partition) const;
  Tally frontier_tally(uint32_t partition) const;
  uint64_t frontier_bytes(uint32_t partition) const;

  size_t memory_bytes() const;  // Tables and frontiers: what the budget bounds.
  uint64_t disk_bytes() const;
  size_t memory_bytes(uint32_t partition) const;  // As it would be with nothing on disk.
  size_t fixed_bytes(uint32_t partition) const;   // Of those, what it takes however few states it has.

  void set_memory_budget(size_t bytes);
  // Keeps its tables as full as they can be, even while memory is plentiful. That is slower, and takes less
  // room at the peak, since no table shrinks.
  void be_frugal();

  // For coverage(), and for walking back a trace.
  Expander& expander();
  // As Expander::coverage(), but a point that is reached has every bit set, so that no one flip clears it.
  std::vector<uint8_t> coverage() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace ringcheck
